"""The scenarios of scripts/measure-operations that concern large data and uneven load. Needs Linux."""

import os
import random
import re
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import accumulate
from pathlib import Path

from local_cluster import Cluster, measure_seconds, measure_steady_state, run_command
from page_cache import keep_files_cold
from traffic_mix import KINDB, TrafficMix

REPLICA_COUNT = 3
COPY_ROW_COUNT = 2_000
VOCABULARY_SIZE = 20_000
WORDS_PER_COMMENT = 20
TENANT_COUNT = 10_000
LOAD_SAMPLE_SECONDS = 15
MEMORY_SAMPLE_COUNT = 12
executor = ThreadPoolExecutor(max_workers=4)

SEARCH_SCHEMA = [
    "DROP TABLE IF EXISTS comments, tasks, projects, users, workspaces",
    "CREATE OR REPLACE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql"
    " AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END'",
    "CREATE TABLE workspaces (id bigint PRIMARY KEY)",
    "CREATE TABLE users (id bigint PRIMARY KEY, workspace_id bigint NOT NULL REFERENCES workspaces ON DELETE CASCADE)",
    "CREATE TABLE projects (id bigint PRIMARY KEY, workspace_id bigint NOT NULL REFERENCES workspaces ON DELETE CASCADE)",
    "CREATE TABLE tasks (id bigint PRIMARY KEY, project_id bigint NOT NULL REFERENCES projects ON DELETE CASCADE,"
    " assignee_id bigint REFERENCES users ON DELETE SET NULL, updated_at timestamptz DEFAULT now())",
    "CREATE TABLE comments (id bigint PRIMARY KEY, task_id bigint NOT NULL REFERENCES tasks ON DELETE CASCADE,"
    " author_id bigint REFERENCES users ON DELETE SET NULL, workspace_id bigint NOT NULL, body text,"
    " updated_at timestamptz DEFAULT now())",
    "CREATE INDEX ON comments USING gin (workspace_id, to_tsvector('english', body))",
    *(f"CREATE TRIGGER set_updated_at BEFORE UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION set_updated_at()"
      for table in ("tasks", "comments")),
    "INSERT INTO workspaces VALUES (1)",
]


def measure_cpu_seconds(process_ids: list[int]) -> float:
    fields = [Path(f"/proc/{process_id}/stat").read_text().split() for process_id in process_ids]
    return sum(int(values[13]) + int(values[14]) for values in fields) / os.sysconf("SC_CLK_TCK")


def measure_resident_megabytes(process_id: int) -> int:
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text()).group(1)) // 1024


def start_modeled_mix(cluster: Cluster) -> TrafficMix:
    """Starts the mix without its scans of all rows. A file holds its model between runs."""
    model_file = Path(cluster.directory) / "model"
    return cluster.start_mix("--skip-scan", "--model-file", model_file, *([] if model_file.exists() else ["--unmodified"]))


def run_single_giants(cluster: Cluster, phase: str) -> list[Future]:
    """Starts one process for each giant workspace, so that the deletes are concurrent."""
    return [executor.submit(cluster.run_benchmark, "giant-series", "--phase", phase, "--first", number, "--count", 1,
                            "--period", 1, "--descendants", cluster.options.descendants)
            for number in range(cluster.options.giants)]


def measure_cold_data(cluster: Cluster, options: Namespace) -> None:
    def report_copy(name: str, seconds: float) -> None:
        print(f"{name}: {copied_bytes / 1e6:,.0f} MB in {seconds:.0f} s, {copied_bytes / 1e6 / seconds:.0f} MB/s")

    for giant in run_single_giants(cluster, "LOAD"):
        giant.result()
    cluster.wait_until_balanced()
    data_bytes = int(cluster.execute_sql("SELECT sum(data_bytes) FROM kindb.partitions"))
    copied_bytes = data_bytes * REPLICA_COUNT / (options.nodes + 1)
    with keep_files_cold(Path(options.dir)), start_modeled_mix(cluster) as mix:
        measure_steady_state(mix, options)
        mix.start_phase()
        cluster.set_move_rate(0)
        cluster.run_cluster_command("add-node")
        mix.start_phase("join")
        giants = run_single_giants(cluster, "DELETE")
        cluster.set_move_rate(options.moves_per_minute)
        report_copy("Join", measure_seconds(cluster.wait_until_balanced))
        mix.start_phase("remaining deletes" if giants else None)
        for giant in giants:
            times = giant.result()["deletes"][0]
            print(f"Giant delete: {times['completion_ms'] / 1000:.1f} s,"
                  f" of which {times['acknowledgement_ms'] / 1000:.1f} s until its admission and commit")
        mix.start_phase("decommission")
        node_id = cluster.execute_sql("SELECT max(node_id) FROM kindb.nodes")
        report_copy("Decommission",
                    measure_seconds(run_command, KINDB, "decommission", "--host", cluster.address, "--node", node_id))


def load_searchable_workspace(cluster: Cluster, descendant_count: int) -> None:
    """Loads the shape of `bench giant`, with comments for all leaves. Their words have a Zipf distribution."""
    def copy_rows(columns: str, row_count: int, format_row: Callable[[int], str]) -> None:
        def copy_batch(start: int) -> None:
            rows = map(format_row, range(start, min(row_count, start + COPY_ROW_COUNT)))
            cluster.execute_sql(f"COPY {columns} FROM STDIN", input_text="".join(rows))
        list(executor.map(copy_batch, range(0, row_count, COPY_ROW_COUNT)))

    def format_comment(key: int) -> str:
        body = " ".join(random.choices(words, cum_weights=weights, k=WORDS_PER_COMMENT))
        return f"{key}\t{random.randrange(task_count)}\t{random.randrange(user_count)}\t1\t{body}\n"

    user_count, project_count, task_count, comment_count = (descendant_count * percent // 100 for percent in (7, 2, 16, 75))
    words = ["".join(random.choices("abcdefghiklmnoprstuw", k=random.randint(4, 9))) for _ in range(VOCABULARY_SIZE)]
    weights = list(accumulate(1 / rank for rank in range(10, 10 + VOCABULARY_SIZE)))
    cluster.execute_sql(*SEARCH_SCHEMA)
    copy_rows("users", user_count, lambda key: f"{key}\t1\n")
    copy_rows("projects", project_count, lambda key: f"{key}\t1\n")
    copy_rows("tasks (id, project_id, assignee_id)", task_count,
              lambda key: f"{key}\t{random.randrange(project_count)}\t{random.randrange(user_count)}\n")
    copy_rows("comments (id, task_id, author_id, workspace_id, body)", comment_count, format_comment)


def measure_search_delete(cluster: Cluster, options: Namespace) -> None:
    load_searchable_workspace(cluster, options.descendants)
    time.sleep(options.warmup)
    process_ids = cluster.list_process_ids()
    initial_cpu_seconds = measure_cpu_seconds(process_ids)
    seconds = cluster.time_statement("DELETE FROM workspaces WHERE id = 1")
    print(f"Delete: {seconds:.1f} s, with {measure_cpu_seconds(process_ids) - initial_cpu_seconds:.0f} s of CPU time")
    search = "SELECT count(*) FROM comments WHERE workspace_id = 1 AND to_tsvector('english', body) @@ 'a:* & b:*'::tsquery"
    print(f"A search for two prefixes afterwards: {cluster.time_statement(search):.1f} s")
    if (row_count := cluster.execute_sql("SELECT count(*) FROM comments")) != "0":
        raise RuntimeError(f"row_count={row_count} comments remain after the delete")


def measure_index_build(cluster: Cluster, options: Namespace) -> None:
    cluster.execute_sql("DROP INDEX IF EXISTS comments_body")
    durations = []
    with start_modeled_mix(cluster) as mix:
        measure_steady_state(mix, options)
        mix.start_phase("index build")
        build = executor.submit(cluster.time_statement, "CREATE INDEX comments_body ON comments (body)")
        while not build.done():
            time.sleep(2)
            durations.append(cluster.time_statement("ALTER TABLE invoices ADD COLUMN color int"))
            time.sleep(2)
            durations.append(cluster.time_statement("ALTER TABLE invoices DROP COLUMN color"))
        mix.start_phase("steady afterwards")
        time.sleep(options.duration)
    durations.sort()
    print(f"CREATE INDEX: {build.result():.0f} s. {len(durations)} changes of another table meanwhile:"
          f" median {durations[len(durations) // 2]:.2f} s, slowest {durations[-1]:.2f} s")


def measure_hot_tenant(cluster: Cluster, options: Namespace) -> None:
    cluster.execute_sql("DROP TABLE IF EXISTS items",
                        "CREATE TABLE items (tenant_id int, id int, version int, PRIMARY KEY (tenant_id, id))",
                        f"INSERT INTO items SELECT n / 10, n % 10, 0 FROM generate_series(0, {10 * TENANT_COUNT - 1}) n")
    script = Path(options.dir) / "tenant.sql"
    script.write_text(f"""\\set tenant CASE WHEN random(1, 5) = 1 THEN 0 ELSE random(1, {TENANT_COUNT - 1}) END
\\set id random(0, 9)
\\if random(1, 10) <= 7
SELECT version FROM items WHERE tenant_id = :tenant AND id = :id;
\\else
UPDATE items SET version = version + 1 WHERE tenant_id = :tenant AND id = :id;
\\endif
""")
    clients = ThreadPoolExecutor(max_workers=options.nodes)
    runs = [clients.submit(run_command, "pgbench", "-n", "-M", "prepared", "-h", "127.0.0.1", "-p", options.port + index,
                           "-U", "kindb", "-c", options.connections, "-R", options.rate // options.nodes,
                           "-T", options.duration, "-f", script, "kindb") for index in range(options.nodes)]
    for seconds in range(LOAD_SAMPLE_SECONDS, options.duration, LOAD_SAMPLE_SECONDS):
        time.sleep(LOAD_SAMPLE_SECONDS)
        loads = [float(load) for load in cluster.execute_sql(
            "SELECT coalesce(sum(operations_per_second), 0) FROM kindb.partitions GROUP BY leader_node_id").split()]
        print(f"After {seconds} s, the busiest leader has {max(loads) * options.nodes / sum(loads):.2f} times the mean load")
    for run in runs:
        run.result()


def measure_memory(cluster: Cluster, options: Namespace) -> None:
    process_ids = cluster.list_process_ids()
    with cluster.start_mix() as mix:
        mix.start_phase("steady")
        for sample_count in range(1, MEMORY_SAMPLE_COUNT + 1):
            time.sleep(options.duration / MEMORY_SAMPLE_COUNT)
            print(f"Resident MiB after {sample_count * options.duration / MEMORY_SAMPLE_COUNT / 60:.0f} minutes:",
                  *map(measure_resident_megabytes, process_ids))
