"""Synchronizes the machines of a measurement, which all run the same program."""

import contextlib
import socket
import struct
import threading
import time

CONNECT_TIMEOUT_SECONDS = 300
RELEASE_TIME = struct.Struct("d")


def serve_barrier(listener: socket.socket, machine_count: int) -> None:
    """Releases the machines whenever all have arrived. A machine that has disconnected no longer counts."""
    connections = [listener.accept()[0] for _ in range(machine_count)]
    listener.close()
    for connection in connections:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT):
            connection.setsockopt(socket.IPPROTO_TCP, option, 5)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 30_000)
    while connections := [connection for connection in connections if receive_arrival(connection)]:
        release = RELEASE_TIME.pack(time.time())
        for connection in connections:
            with contextlib.suppress(OSError):  # The next receive_arrival reports it.
                connection.sendall(release)


def receive_arrival(connection: socket.socket) -> bool:
    try:
        return bool(connection.recv(1))
    except OSError as error:
        print(f"lost the connection to a machine: {error}", flush=True)
        return False


class MachineBarrier:
    def __init__(self, controller_address: tuple[str, int], is_controller: bool, machine_count: int) -> None:
        self.server_thread: threading.Thread | None = None
        if is_controller:
            listener = socket.create_server(controller_address, backlog=machine_count)
            self.server_thread = threading.Thread(target=serve_barrier, args=(listener, machine_count), daemon=True)
            self.server_thread.start()
        self.connection = connect_with_retry(controller_address)

    def wait_for_all(self) -> float:
        """Returns the controller's Unix time of the release, which is the same on all machines."""
        self.connection.sendall(b"x")
        release = self.connection.recv(RELEASE_TIME.size, socket.MSG_WAITALL)
        if not release:
            raise ConnectionError("the controller has ended the measurement")
        return RELEASE_TIME.unpack(release)[0]

    def leave_barrier(self) -> None:
        """The controller waits until all machines have left."""
        self.connection.close()
        if self.server_thread:
            self.server_thread.join()


def connect_with_retry(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)
