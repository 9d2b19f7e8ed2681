"""Records a machine's CPU time, its packets, and its bare TCP round trips to some servers."""

import contextlib
import csv
import os
import random
import socket
import socketserver
import threading
import time
from pathlib import Path

from machine_barrier import connect_with_retry

COUNTER_COLUMNS = ["busy_cores", "withheld_cores", "sent_packets"]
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


def read_counters(interface: str) -> list[float]:
    """Returns the totals of COUNTER_COLUMNS."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    return [(user + nice + system + irq + softirq) / ticks_per_second, steal / ticks_per_second,
            int(Path(f"/sys/class/net/{interface}/statistics/tx_packets").read_text())]


def measure_round_trip_ms(peer: socket.socket) -> float:
    start = time.monotonic()
    peer.sendall(b"x")
    if not peer.recv(1):
        raise ConnectionError("the peer has closed the echo connection")
    return 1000 * (time.monotonic() - start)


def record_samples(peer_addresses: list[tuple[str, int]], interface: str, path: Path) -> None:
    """Writes one row for each second, for as long as a peer answers."""
    peers = [connect_with_retry(address) for address in peer_addresses]
    for peer in peers:
        peer.settimeout(ECHO_TIMEOUT_SECONDS)
    with open(path, "w", buffering=1, newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["unix_second", *COUNTER_COLUMNS, "round_trips_ms"])
        while peers:
            second, initial_counters, round_trips_ms = int(time.time()), read_counters(interface), []
            while peers and int(time.time()) == second:
                peer = random.choice(peers)
                try:
                    round_trips_ms.append(measure_round_trip_ms(peer))
                except OSError:
                    peers.remove(peer)
                time.sleep(ECHO_INTERVAL_SECONDS)
            increases = [f"{new - old:.2f}" for old, new in zip(initial_counters, read_counters(interface))]
            writer.writerow([second, *increases, " ".join(f"{value:.1f}" for value in round_trips_ms)])


def start_monitor(host: str, servers: list[str], port: int, interface: str, directory: Path) -> None:
    """Monitors `host` until the process ends. Each of `servers` must call this."""
    if host in servers:
        threading.Thread(target=EchoServer((host, port), EchoHandler).serve_forever, daemon=True).start()
    addresses = [(server, port) for server in servers if server != host]
    random.shuffle(addresses)
    path = directory / ("server.csv" if host in servers else "generator.csv")
    threading.Thread(target=record_samples, args=(addresses[:ECHO_PEER_COUNT], interface, path), daemon=True).start()
