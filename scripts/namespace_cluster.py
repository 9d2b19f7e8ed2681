"""Three KinDB nodes in network namespaces of their own, so that a test can cut one off.

Needs Linux, root, iproute2 and Python 3. Everything is created inside a private network and mount
namespace, and disappears with the script.
"""

import base64
import hashlib
import hmac
import os
import secrets
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

KINDB = str(Path(__file__).resolve().parent.parent / "bin/kindb")
PORT = 5433
NODE_COUNT = 3


def run_command(*arguments):
    subprocess.run([str(argument) for argument in arguments], check=True, stdout=subprocess.DEVNULL)


def enter_private_namespaces():
    """Builds KinDB, then restarts the calling script in a new network and mount namespace."""
    if "KINDB_NAMESPACE" not in os.environ:
        run_command(KINDB, "--help")
        os.environ.update(
            KINDB_NAMESPACE="1",
            KINDB_PASSWORD=secrets.token_hex(16),
            KINDB_CLUSTER_SECRET=secrets.token_hex(16),
        )
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])


def wait_until(condition, timeout_seconds):
    """Polls condition, treating a failed statement as false, and returns the seconds that it took."""
    start = time.monotonic()
    while time.monotonic() - start < timeout_seconds:
        try:
            if condition():
                return time.monotonic() - start
        except (OSError, SqlError):
            pass
        time.sleep(0.1)
    raise TimeoutError(f"the condition does not hold after timeout_seconds={timeout_seconds}")


class SqlError(Exception):
    """An ErrorResponse from the server."""


class Connection:
    """The simple query protocol with SCRAM-SHA-256, which spares the scripts a driver."""

    def __init__(self, host, timeout_seconds=30):
        with socket.create_connection((host, PORT), timeout_seconds) as connected:
            connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.stream = connected.makefile("rwb")
        self._send(b"", struct.pack("!i", 3 << 16) + b"user\0kindb\0database\0kindb\0\0")
        self._authenticate()
        self._read_rows()

    def execute(self, sql):
        """Returns the rows as tuples of text."""
        self._send(b"Q", sql.encode() + b"\0")
        return self._read_rows()

    def _authenticate(self):
        self._receive()
        first = b"n=,r=" + secrets.token_hex(12).encode()
        self._send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first)
        challenge = self._receive()[1][4:]
        fields = dict(field.split(b"=", 1) for field in challenge.split(b","))
        password = os.environ["KINDB_PASSWORD"].encode()
        salted = hashlib.pbkdf2_hmac("sha256", password, base64.b64decode(fields[b"s"]), int(fields[b"i"]))
        key = hmac.digest(salted, b"Client Key", "sha256")
        final = b"c=biws,r=" + fields[b"r"]
        signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first, challenge, final]), "sha256")
        self._send(b"p", final + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))))

    def _read_rows(self):
        rows = []
        while (message := self._receive())[0] != b"Z":
            if message[0] == b"D":
                rows.append(self._decode_row(message[1]))
        return rows

    @staticmethod
    def _decode_row(body):
        values, offset = [], 2
        while offset < len(body):
            length = max(0, struct.unpack_from("!i", body, offset)[0])
            values.append(body[offset + 4 : offset + 4 + length].decode())
            offset += 4 + length
        return tuple(values)

    def _send(self, kind, body):
        self.stream.write(kind + struct.pack("!i", len(body) + 4) + body)
        self.stream.flush()

    def _receive(self):
        """Raises SqlError on an ErrorResponse, after which the connection must not be used."""
        header = self.stream.read(5)
        if len(header) < 5:
            raise ConnectionError("the server closed the connection")
        body = self.stream.read(struct.unpack("!i", header[1:])[0] - 4)
        if header[:1] == b"E":
            fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
            raise SqlError(f"{fields[b'C']}: {fields[b'M']}")
        return header[:1], body


class Node:
    def __init__(self, index, directory, options):
        self.name = f"node{index}"
        self.host = get_host(index)
        self.volume = directory / self.name
        self.data_directory = self.volume / "data"
        self.log_path = directory / f"{self.name}.log"
        self.options = options
        self.process = None
        self.volume.mkdir()
        run_command("ip", "netns", "add", self.name)
        run_command("ip", "link", "add", self.name, "up", "type", "veth", "peer", "name", "eth0", "netns", self.name)
        run_command("ip", "-n", self.name, "address", "add", f"{self.host}/24", "dev", "eth0")
        for device in ("eth0", "lo"):
            run_command("ip", "-n", self.name, "link", "set", device, "up")
        self.reconnect()

    def start(self):
        command = ["ip", "netns", "exec", self.name, KINDB, "node", "--data-dir", self.data_directory]
        command += ["--advertise", self.host, "--join", get_addresses(), *self.options]
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def isolate(self):
        """Drops all packets to and from the node, without closing a connection."""
        run_command("ip", "link", "set", self.name, "nomaster")

    def reconnect(self):
        run_command("ip", "link", "set", self.name, "master", "bridge")

    def execute(self, sql, timeout_seconds=30):
        return Connection(self.host, timeout_seconds).execute(sql)

    def wait_until_ready(self):
        return wait_until(lambda: self.execute("SELECT 1"), 120)


class Cluster:
    """A context manager. With volume_size, such as "200m", each node's disk is a tmpfs of that size."""

    def __init__(self, partition_count, node_options, volume_size=None):
        self.partition_count = partition_count
        self.node_options = node_options
        self.volume_size = volume_size
        self.directory = Path(tempfile.mkdtemp(prefix="kindb-faults."))
        self.nodes = []

    def __enter__(self):
        os.makedirs("/run/netns", exist_ok=True)
        run_command("mount", "-t", "tmpfs", "none", "/run/netns")
        run_command("ip", "link", "set", "lo", "up")
        run_command("ip", "link", "add", "bridge", "up", "type", "bridge")
        run_command("ip", "address", "add", "10.99.0.254/24", "dev", "bridge")
        try:
            self._start_nodes()
        except BaseException as error:
            self.__exit__(type(error), error, None)
            raise
        return self

    def __exit__(self, error_type, error, traceback):
        """Keeps the logs if the block failed."""
        for node in self.nodes:
            node.kill()
            run_command("ip", "link", "delete", node.name)
            run_command("ip", "netns", "delete", node.name)
            if self.volume_size:
                run_command("umount", node.volume)
            shutil.rmtree(node.volume)
        run_command("ip", "link", "delete", "bridge")
        if error_type:
            print(f"The logs are in {self.directory}", file=sys.stderr)
        else:
            shutil.rmtree(self.directory)

    def _start_nodes(self):
        for index in range(NODE_COUNT):
            node = Node(index, self.directory, self.node_options)
            if self.volume_size:
                run_command("mount", "-t", "tmpfs", "-o", f"size={self.volume_size}", "none", node.volume)
            self.nodes.append(node)
            node.start()
        run_command(KINDB, "init", "--host", f"{get_host(0)}:{PORT}", "--partitions", self.partition_count)
        for node in self.nodes:
            node.wait_until_ready()


def get_host(index):
    return f"10.99.0.{index + 1}"


def get_addresses():
    return ",".join(f"{get_host(index)}:{PORT}" for index in range(NODE_COUNT))
