"""Local KinDB nodes in three zones, pinned to CPUs. Needs Linux and taskset."""

import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

ZONES = "abc"
ADMIN_PORT_OFFSET = 2000
BUSY_PROCESSES_PER_CPU = 9
READY_TIMEOUT_SECONDS = 180


def run_command(*arguments: str | int | Path) -> str:
    result = subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} failed with exit_status={result.returncode}:\n{result.stdout[-2000:]}")
    return result.stdout


class Node:
    def __init__(self, command: list[str], port: int, zone: str, cpus: list[int], log_path: Path) -> None:
        self.command = ["taskset", "-c", ",".join(map(str, cpus)), *command, "--port", str(port), "--zone", zone]
        self.port = port
        self.address = f"127.0.0.1:{port}"
        self.zone = zone
        self.cpus = cpus
        self.log_path = log_path
        self.busy_processes: list[subprocess.Popen[bytes]] = []
        self.start_process()

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def replace_program(self, program: str) -> None:
        """Takes effect at the next start."""
        self.command[self.command.index("node") - 1] = program

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop_process(self) -> None:
        self.process.terminate()
        if (exit_status := self.process.wait()) != 0:
            raise RuntimeError(f"the node at {self.address} stopped with exit_status={exit_status}")

    def pause_process(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume_process(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def start_busy_processes(self) -> None:
        """Leaves the node about a tenth of its CPUs. The busy processes end with this script."""
        busy_loop = f"while kill -0 {os.getpid()}; do :; done"
        self.busy_processes = [subprocess.Popen(["taskset", "-c", str(cpu), "sh", "-c", busy_loop])
                               for cpu in self.cpus * BUSY_PROCESSES_PER_CPU]

    def stop_busy_processes(self) -> None:
        for process in self.busy_processes:
            process.kill()
        for process in self.busy_processes:
            process.wait()

    def wait_until_ready(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while time.monotonic() < deadline and self.process.poll() is None:
            try:
                opener.open(f"http://127.0.0.1:{self.port + ADMIN_PORT_OFFSET}/ready", timeout=5).close()
                return
            except OSError:
                time.sleep(0.1)
        raise TimeoutError(f"the node at {self.address} is not ready; see {self.log_path}")


@contextmanager
def run_cluster(kindb: str, directory: Path, node_count: int, first_port: int, cpus: list[int],
                partition_count: int, node_options: list[str]) -> Iterator[list[Node]]:
    """Yields the ready nodes of a new cluster, whose zones alternate, and kills them afterwards.

    With fewer `cpus` than nodes, the nodes of each zone share a third of them.
    """
    group_count = node_count if len(cpus) >= node_count else len(ZONES)
    cpus_per_group = len(cpus) // group_count
    if cpus_per_group == 0:
        raise ValueError(f"cpus={cpus} has fewer CPUs than the {len(ZONES)} zones")
    addresses = [f"127.0.0.1:{first_port + index}" for index in range(node_count)]
    nodes: list[Node] = []
    try:
        for index in range(node_count):
            command = [kindb, "node", "--data-dir", str(directory / f"node{index}"), "--join", ",".join(addresses)]
            nodes.append(Node(command + node_options, first_port + index, ZONES[index % len(ZONES)],
                              cpus[index % group_count * cpus_per_group:][:cpus_per_group],
                              directory / f"node{index}.log"))
        subprocess.run([kindb, "init", "--host", addresses[0], "--partitions", str(partition_count),
                        "--min-nodes", str(node_count)], check=True, stdout=subprocess.DEVNULL)
        for node in nodes:
            node.wait_until_ready()
        yield nodes
    finally:
        for node in nodes:
            node.stop_busy_processes()
            node.kill_process()
