"""One machine's part in a measurement on several machines.

All machines call the same methods in the same order. Each method acts only on the roles that it names.
"""

import argparse
import contextlib
import os
import shlex
import shutil
import subprocess
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from machine_barrier import MachineBarrier
from machine_monitor import start_monitor

ZONES = "abc"
ECHO_PORT_OFFSET = 100
BARRIER_PORT_OFFSET = 101
READY_TIMEOUT_SECONDS = 90
CHANGE_SCHEMA = Path(__file__).resolve().parent / "change-schema"
KILL_MARKER = "measure-cluster has killed this node"
GATEWAY_PORT_OFFSET = 20
REFERENCE_START_DELAY_SECONDS = 10
GIANT_CONNECTION_COUNT = 16
GIANT_CASCADE_WAIT = "cascade_wait=60s"


@dataclass
class Cluster:
    """Node i runs on server i modulo the server count, so one server may have several."""

    name: str
    launcher: str
    addresses: list[tuple[str, int]]
    node_arguments: list[str]
    processes_by_index: dict[int, subprocess.Popen[bytes]] = field(default_factory=dict)
    schema_change_count: int = 0

    def format_hosts(self, node_count: int | None = None) -> str:
        return ",".join(f"{host}:{port}" for host, port in self.addresses[:node_count])


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.directory / options.scenario / options.host
        self.directory.mkdir(parents=True)
        self.is_controller = options.host == options.controller
        self.is_generator = options.host in options.generators
        self.generator_index = options.generators.index(options.host) if self.is_generator else -1
        self.data_directory: Path = options.data_dir / options.scenario / options.host
        self.data_directory.mkdir(parents=True)
        self.processes: list[subprocess.Popen[bytes]] = []
        self.node_process_ids: list[int] = []
        self.barrier = MachineBarrier((options.controller, options.port + BARRIER_PORT_OFFSET), self.is_controller,
                                      1 + len(options.servers) + len(options.generators))
        self.barrier.wait_for_all()
        if not self.is_controller:
            start_monitor(options.host, options.servers, options.port + ECHO_PORT_OFFSET, options.interface,
                          self.directory, self.node_process_ids.copy)

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.data_directory)

    def start_phase(self, name: str, seconds: float = 0) -> None:
        """All: waits for the other machines, records the phase's start, and then waits for `seconds`."""
        self.barrier.wait_for_all()
        with open(self.directory / "phases.txt", "a") as file:
            print(f"{time.time():.0f} {name}", file=file)
        time.sleep(seconds)

    def start_process(self, name: str, command: Iterable[object], **arguments: Any) -> subprocess.Popen[bytes]:
        """Appends the output to NAME.out, and the diagnostics to NAME.log."""
        with open(self.directory / f"{name}.out", "a") as output, open(self.directory / f"{name}.log", "a") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=output, stderr=log, **arguments)
        self.processes.append(process)
        return process

    def run_process(self, name: str, command: Iterable[object]) -> None:
        if status := self.start_process(name, command).wait():
            raise RuntimeError(f"{name} ended with status={status}; see {self.directory}/{name}.log")

    def define_cluster(self, name: str, launcher: str, node_count: int, *node_arguments: str,
                       port_offset: int = 0) -> Cluster:
        servers = self.options.servers
        addresses = [(servers[index % len(servers)], self.options.port + port_offset + index // len(servers))
                     for index in range(node_count)]
        return Cluster(name, launcher, addresses, [*node_arguments, *self.options.node_arguments])

    def start_nodes(self, cluster: Cluster, node_indexes: Iterable[int]) -> None:
        """Servers: starts their nodes among `node_indexes`."""
        for index in node_indexes:
            host, port = cluster.addresses[index]
            if host == self.options.host:
                name = f"{cluster.name}-node-{index}"
                cluster.processes_by_index[index] = self.start_process(name, [
                    cluster.launcher, "node", "--data-dir", self.data_directory / name, "--advertise", host,
                    "--port", port, "--zone", ZONES[index % len(ZONES)],
                    "--join", cluster.format_hosts(len(self.options.servers)), *cluster.node_arguments])
                self.node_process_ids.append(cluster.processes_by_index[index].pid)

    def start_gateways(self, cluster: Cluster) -> str:
        """All: starts a gateway on each generator's machine. Returns its address there, and elsewhere the nodes'."""
        self.start_phase(f"{cluster.name}: gateways start")
        hosts = cluster.format_hosts()
        if self.is_generator:
            name, port = f"{cluster.name}-gateway", self.options.port + GATEWAY_PORT_OFFSET
            process = self.start_process(name, [
                cluster.launcher, "gateway", "--advertise", self.options.host, "--port", port, "--join", hosts,
                "--temp-dir", self.data_directory, *shlex.split(self.options.gateway_arguments)])
            self.node_process_ids.append(process.pid)
            hosts = f"{self.options.host}:{port}"
            if not self.wait_for_sql(name, process, time.monotonic() + READY_TIMEOUT_SECONDS):
                raise RuntimeError(f"the gateway at {hosts} is not ready; see {self.directory}/{name}.log")
        self.barrier.wait_for_all()
        return hosts

    def kill_nodes(self, cluster: Cluster, node_indexes: Iterable[int]) -> None:
        """Servers: kills their nodes among `node_indexes`."""
        for index in cluster.processes_by_index.keys() & node_indexes:
            process = cluster.processes_by_index.pop(index)
            process.kill()
            process.wait()
            with open(self.directory / f"{cluster.name}-node-{index}.log", "a") as log:
                print(KILL_MARKER, file=log)

    def wait_until_ready(self, cluster: Cluster, node_indexes: Iterable[int]) -> None:
        """Servers: waits until each of their nodes in `node_indexes` accepts SQL, or reports that it does not."""
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        for index in cluster.processes_by_index.keys() & node_indexes:
            process, (host, port) = cluster.processes_by_index[index], cluster.addresses[index]
            if not self.wait_for_sql(f"{cluster.name}-node-{index}", process, deadline):
                print(f"the node at {host}:{port} is not ready; exit status={process.poll()}", flush=True)

    def wait_for_sql(self, name: str, process: subprocess.Popen[bytes], deadline: float) -> bool:
        """Reads the log, since /ready also fails for a node on a slow machine."""
        while " accepts SQL" not in (self.directory / f"{name}.log").read_text().rpartition(KILL_MARKER)[2]:
            if process.poll() is not None or time.monotonic() > deadline:
                return False
            time.sleep(0.5)
        return True

    def start_schema_changes(self, cluster: Cluster, count: int, period_seconds: float) -> None:
        """Controller: starts the next `count` schema changes of `cluster`."""
        if self.is_controller:
            self.start_process(f"{cluster.name}-schema-changes", [
                CHANGE_SCHEMA, "--host", cluster.format_hosts(1), "--first", cluster.schema_change_count,
                "--count", count, "--period", period_seconds])
            cluster.schema_change_count += count

    def run_reference(self, name: str) -> None:
        """All: runs --reference-command, if it is given. Its failure does not end the measurement."""
        if self.options.reference_command:
            self.start_phase(name)
            start_second = int(self.barrier.wait_for_all()) + REFERENCE_START_DELAY_SECONDS
            self.start_process(name, ["sh", "-c", self.options.reference_command], env={
                **os.environ, "REFERENCE_START": str(start_second),
                "REFERENCE_PREFIX": str(self.directory / name)}).wait()

    def run_admin(self, cluster: Cluster, command: str, *arguments: object) -> None:
        """Controller: runs an administrative command."""
        if self.is_controller:
            self.run_process(f"{cluster.name}-admin",
                             [cluster.launcher, command, "--host", cluster.format_hosts(1), *arguments])

    def form_cluster(self, cluster: Cluster, node_count: int) -> None:
        """All: forms `cluster` from its first `node_count` nodes."""
        self.start_phase(f"{cluster.name}: start")
        self.start_nodes(cluster, range(node_count))
        self.run_admin(cluster, "init", "--min-nodes", node_count, "--partitions", self.options.partitions)
        self.wait_until_ready(cluster, range(node_count))
        self.barrier.wait_for_all()

    def wait_for_moves(self, cluster: Cluster, timeout_seconds: int) -> None:
        """Controller: waits until no move is pending, or for `timeout_seconds`, and records the status."""
        deadline = time.monotonic() + timeout_seconds
        while self.is_controller and time.monotonic() < deadline and " 0 pending moves" not in subprocess.run(
                [cluster.launcher, "status", "--host", cluster.format_hosts(1)], capture_output=True, text=True).stdout:
            time.sleep(2)
        self.run_admin(cluster, "status")

    def build_bench_command(self, hosts: str, command: str, *arguments: object) -> list[object]:
        return [self.options.kindb, "bench", command, "--hosts", hosts, "--json", *arguments]

    def format_share(self) -> str:
        return f"{self.generator_index}/{len(self.options.generators)}"

    def load_rows(self, cluster: Cluster, hosts: str, row_count: int, giant_count: int = 0) -> None:
        """All: loads the data set, and `giant_count` giant workspaces. A generator that fails leaves the run."""
        self.start_phase(f"{cluster.name}: load")
        if self.is_controller:
            self.run_process(f"{cluster.name}-schema",
                             self.build_bench_command(hosts, "load", "--rows", row_count, "--schema-only"))
        self.barrier.wait_for_all()
        if self.is_generator:
            self.run_process(f"{cluster.name}-load",
                             self.build_bench_command(hosts, "load", "--share", self.format_share()))
            for number in range(self.generator_index, giant_count, len(self.options.generators)):
                self.run_process(f"{cluster.name}-load", self.build_giant_command(hosts, "load", number, 1))
        self.barrier.wait_for_all()

    def build_giant_command(self, hosts: str, phase: str, first_number: int, count: int,
                            period_seconds: int = 1) -> list[object]:
        """The delete waits for its cascade, since a poll of kindb.cascades asks every partition."""
        return self.build_bench_command(
            hosts, "giant-series", "--phase", phase, "--first", first_number, "--count", count,
            "--period", period_seconds, "--descendants", self.options.descendants, "--set", GIANT_CASCADE_WAIT,
            "--connections", GIANT_CONNECTION_COUNT)

    def delete_giants(self, name: str, hosts: str, first_number: int, count: int, period_seconds: int) -> None:
        """Controller: deletes giant workspaces and verifies the result, which the report shows."""
        if self.is_controller:
            self.start_process(f"giant-{name}",
                               self.build_giant_command(hosts, "delete", first_number, count, period_seconds)).wait()

    def undo_latest_giant(self, cluster: Cluster) -> None:
        """Controller: finds the latest giant delete with psql, and undoes it."""
        if self.is_controller:
            delete_id = subprocess.check_output(
                ["psql", "-XAt", "-c",
                 f"SELECT delete_id FROM kindb.deletes WHERE row_count > {self.options.descendants} LIMIT 1",
                 f"postgresql://kindb@{cluster.format_hosts(1)}/kindb"],
                env={**os.environ, "PGPASSWORD": os.environ["KINDB_PASSWORD"]}, text=True).strip()
            self.run_admin(cluster, "undo", "--delete", delete_id, "--apply")

    def start_mix(self, name: str, cluster: Cluster, hosts: str, *arguments: object,
                  **process_arguments: Any) -> subprocess.Popen[bytes]:
        """Generators: the model passes from each mix of `cluster` to the next."""
        model_path = self.data_directory / f"{cluster.name}.model"
        return self.start_process(f"mix-{name}", self.build_bench_command(
            hosts, "mix", "--share", self.format_share(), "--model-file", model_path,
            *([] if model_path.exists() else ["--unmodified"]),
            "--timeline", self.directory / f"timeline-{name}.csv", *arguments), **process_arguments)

    @contextlib.contextmanager
    def run_mix(self, name: str, cluster: Cluster, hosts: str) -> Iterator[None]:
        """Generators: sends the mix at the fixed rate for the duration of the block."""
        if not self.is_generator:
            yield
            self.barrier.wait_for_all()
            return
        mix = self.start_mix(name, cluster, hosts, "--rate", self.options.rate, "--phases", "--skip-scan",
                             "--connections", self.options.connections, stdin=subprocess.PIPE)
        while mix.poll() is None and "first phase" not in (self.directory / f"mix-{name}.log").read_text():
            time.sleep(0.5)
        yield
        self.barrier.wait_for_all()
        mix.communicate()
