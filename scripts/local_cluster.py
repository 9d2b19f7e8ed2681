"""Starts a local cluster for scripts/measure-operations, and runs SQL and benchmarks on it."""

import json
import random
import re
import subprocess
import time

from traffic_mix import KINDB, TrafficMix

running_processes = set()


def run_command(*arguments, input_text=None):
    words = [str(argument) for argument in arguments]
    pipe = subprocess.PIPE
    process = subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
    running_processes.add(process)
    output, errors = process.communicate(input_text)
    running_processes.remove(process)
    if process.returncode != 0:
        raise RuntimeError(f"{' '.join(words)} failed:\n{output[-2000:]}{errors[-2000:]}")
    return output


def measure_seconds(action, *arguments):
    start = time.monotonic()
    action(*arguments)
    return time.monotonic() - start


class Database:
    """One server of KinDB or PostgreSQL."""

    def __init__(self, port):
        self.port = port

    def execute_sql(self, *statements, input_text=None):
        return run_command("psql", "-X", "-qAt", "-h", "127.0.0.1", "-p", self.port, "-U", "kindb", "-d", "kindb",
                           "-v", "ON_ERROR_STOP=1", *(f"--command={statement}" for statement in statements),
                           input_text=input_text).strip()

    def time_statement(self, statement):
        """Returns the seconds that `statement` took, without the time to connect."""
        return float(re.search(r"Time: ([\d.]+) ms", self.execute_sql(r"\timing on", statement)).group(1)) / 1000

    def has_table(self, name):
        return self.execute_sql(f"SELECT count(*) FROM pg_class WHERE relname = '{name}'") == "1"


class Cluster(Database):
    """A local cluster. Clients connect only to its initial nodes."""

    def __init__(self, options):
        super().__init__(options.port)
        self.options = options
        self.directory = options.dir
        self.address = f"127.0.0.1:{options.port}"
        self.hosts = ",".join(f"127.0.0.1:{options.port + index}" for index in range(options.nodes))

    def run_cluster_command(self, command, *arguments):
        return run_command(self.options.kindb, "cluster", command, "--dir", self.directory, *arguments)

    def start_nodes(self):
        options = self.options
        self.run_cluster_command("start", "--nodes", options.nodes, "--partitions", options.partitions,
                                 "--port", options.port, "--memory", options.memory, "--loops", options.loops)

    def list_process_ids(self) -> list[int]:
        return [node["pid"] for node in json.loads(self.run_cluster_command("status", "--json"))["nodes"] if node.get("pid")]

    def set_move_rate(self, moves_per_minute):
        run_command(KINDB, "configure", "--host", self.address, "--moves-per-minute", moves_per_minute)

    def count_pending_moves(self):
        return int(re.search(r"(\d+) pending", run_command(KINDB, "status", "--host", self.address)).group(1))

    def count_added_replicas(self):
        return int(self.execute_sql(
            f"SELECT coalesce(sum(replica_count), 0) FROM kindb.nodes WHERE node_id > {self.options.nodes}"))

    def wait_until_balanced(self):
        while self.count_pending_moves() > 0:
            time.sleep(1)

    def run_benchmark(self, command, *arguments):
        return json.loads(run_command(KINDB, "bench", command, "--hosts", self.hosts, "--json", *arguments))

    def start_mix(self, *arguments):
        return TrafficMix(self.hosts, "--rate", self.options.rate, "--warmup", self.options.warmup,
                          "--connections", self.options.connections, "--seed", random.randrange(1 << 30), *arguments)


def measure_steady_state(mix, options):
    mix.start_phase("steady")
    time.sleep(options.duration)
