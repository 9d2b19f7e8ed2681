"""Reads the cumulative counters of a Linux machine, and of its nodes' threads."""

import contextlib
import os
import re
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

THREAD_GROUPS_BY_PREFIX = {"loop": "loop", "io-": "io", "rocksdb": "rocksdb", "C1 ": "compiler", "C2 ": "compiler",
                           "G1 ": "collector", "GC ": "collector", "VM Thread": "collector"}
DEFAULT_THREAD_GROUP = "worker"
THREAD_GROUPS = [*dict.fromkeys(THREAD_GROUPS_BY_PREFIX.values()), DEFAULT_THREAD_GROUP]
# The increase of a column in one second is a count of cores, except where its name has another unit.
MACHINE_COLUMNS = ["busy", "withheld", "idle", "sent_packets", "read_mb", "written_mb", "disk_busy_share"]
COUNTER_COLUMNS = [*MACHINE_COLUMNS, *THREAD_GROUPS, *(f"{group}_wait" for group in THREAD_GROUPS)]
DISK_NAME = re.compile(r"(s|v|xv)d[a-z]+|nvme\d+n\d+")
MEGABYTES_PER_SECTOR = 512 / 1e6

# The key is a thread id, or 0 for the machine, and one of COUNTER_COLUMNS.
Counters = dict[tuple[int, str], float]


def read_machine_counters(interface: str) -> Counters:
    user, nice, system, idle, io_wait, irq, softirq, steal = (
        int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in Path("/proc/stat").read_text().split()[1:9])
    disks = [fields for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines())
             if DISK_NAME.fullmatch(fields[2])]
    read_sectors, written_sectors, busy_ms = (sum(int(fields[index]) for fields in disks) for index in (5, 9, 12))
    totals = [user + nice + system + irq + softirq, steal, idle + io_wait,
              int(Path(f"/sys/class/net/{interface}/statistics/tx_packets").read_text()),
              read_sectors * MEGABYTES_PER_SECTOR, written_sectors * MEGABYTES_PER_SECTOR, busy_ms / 1000]
    return {(0, column): total for column, total in zip(MACHINE_COLUMNS, totals, strict=True)}


def read_thread_counters(process_ids: Iterable[int]) -> Counters:
    """Returns each thread's seconds on a CPU, and in the run queue."""
    counters: Counters = {}
    for process_id in process_ids:
        for task_directory in Path(f"/proc/{process_id}").glob("task/*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
                name = (task_directory / "comm").read_text()
                group = next((group for prefix, group in THREAD_GROUPS_BY_PREFIX.items() if name.startswith(prefix)),
                             DEFAULT_THREAD_GROUP)
                run_nanos, wait_nanos, _ = map(int, (task_directory / "schedstat").read_text().split())
                counters[int(task_directory.name), group] = run_nanos / 1e9
                counters[int(task_directory.name), f"{group}_wait"] = wait_nanos / 1e9
    return counters


def compute_increases(previous: Counters, current: Counters) -> list[float]:
    """Returns the increase of each of COUNTER_COLUMNS. A thread counts only if both readings have it."""
    increases: Counter[str] = Counter()
    for thread_id, column in previous.keys() & current.keys():
        increases[column] += current[thread_id, column] - previous[thread_id, column]
    return [increases[column] for column in COUNTER_COLUMNS]
