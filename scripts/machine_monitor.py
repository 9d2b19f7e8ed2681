"""Records a machine's counters, and its bare TCP round trips to some servers."""

import contextlib
import csv
import random
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from machine_barrier import connect_with_retry
from machine_counters import COUNTER_COLUMNS, Counters, compute_increases, read_machine_counters, read_thread_counters

ECHO_INTERVAL_SECONDS = 0.02
ECHO_TIMEOUT_SECONDS = 5
ECHO_PEER_COUNT = 4


class EchoHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            while byte := self.rfile.read(1):
                self.wfile.write(byte)


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


def measure_round_trip_ms(peer: socket.socket) -> float:
    start = time.monotonic()
    peer.sendall(b"x")
    if not peer.recv(1):
        raise ConnectionError("the peer has closed the echo connection")
    return 1000 * (time.monotonic() - start)


def record_samples(peer_addresses: list[tuple[str, int]], read_counters: Callable[[], Counters], path: Path) -> None:
    """Writes one row for each second, for as long as a peer answers."""
    peers = [connect_with_retry(address) for address in peer_addresses]
    for peer in peers:
        peer.settimeout(ECHO_TIMEOUT_SECONDS)
    with open(path, "w", buffering=1, newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["unix_second", *COUNTER_COLUMNS, "round_trips_ms"])
        time.sleep(1 - time.time() % 1)
        counters = read_counters()
        while peers:
            second, round_trips_ms = int(time.time()), []
            while peers and int(time.time()) == second:
                peer = random.choice(peers)
                try:
                    round_trips_ms.append(measure_round_trip_ms(peer))
                except OSError:
                    peers.remove(peer)
                time.sleep(ECHO_INTERVAL_SECONDS)
            previous_counters, counters = counters, read_counters()
            increases = [f"{increase:.2f}" for increase in compute_increases(previous_counters, counters)]
            writer.writerow([second, *increases, " ".join(f"{value:.1f}" for value in round_trips_ms)])


def start_monitor(host: str, servers: list[str], port: int, interface: str, directory: Path,
                  list_node_process_ids: Callable[[], Iterable[int]]) -> None:
    """Monitors `host` until the process ends. Each of `servers` must call this."""

    def read_counters() -> Counters:
        return read_machine_counters(interface) | read_thread_counters(list_node_process_ids())

    if host in servers:
        threading.Thread(target=EchoServer((host, port), EchoHandler).serve_forever, daemon=True).start()
    addresses = [(server, port) for server in servers if server != host]
    random.shuffle(addresses)
    path = directory / ("server.csv" if host in servers else "generator.csv")
    threading.Thread(target=record_samples, args=(addresses[:ECHO_PEER_COUNT], read_counters, path),
                     daemon=True).start()
