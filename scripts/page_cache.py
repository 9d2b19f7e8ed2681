"""Keeps the data files of a local KinDB or PostgreSQL cluster out of the page cache, as if they exceeded the memory. Needs Linux.

As a program, it does so for the cluster directory that is its argument, until it is killed.
"""

import os
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

EVICTION_INTERVAL_SECONDS = 0.1
# The files of PostgreSQL's own catalog have numbers of at most four digits.
DATA_FILE_PATTERNS = ["*/storage/[0-9]*.sst", "*/base/*/[0-9][0-9][0-9][0-9][0-9]*"]


def evict_files(cluster_directory: Path, stopped: threading.Event) -> None:
    while not stopped.wait(EVICTION_INTERVAL_SECONDS):
        for path in (path for pattern in DATA_FILE_PATTERNS for path in cluster_directory.glob(pattern)):
            try:
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                continue  # A compaction has deleted it.


@contextmanager
def keep_files_cold(cluster_directory: Path) -> Iterator[None]:
    stopped = threading.Event()
    thread = threading.Thread(target=evict_files, args=(cluster_directory, stopped))
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


if __name__ == "__main__":
    evict_files(Path(sys.argv[1]), threading.Event())
