"""Keeps the table files of a local cluster out of the page cache, as if they exceeded the memory. Needs Linux."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

EVICTION_INTERVAL_SECONDS = 0.1


def evict_files(cluster_directory: Path, stopped: threading.Event) -> None:
    while not stopped.wait(EVICTION_INTERVAL_SECONDS):
        for path in cluster_directory.glob("*/storage/[0-9]*.sst"):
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
