"""What the gateway's reproducers share: a gateway of its own process, and a second cluster made from the first one's archive."""
import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlparse

from rig import Cluster, Json, LocalCluster, Session, args, flags, until

SMALL = dict(storage_nodes=6, replicas=1, groups=8, cache_mb=64, journal_mb=32)


def sql_addresses(*clusters: LocalCluster) -> list[str]:
    return [urlparse(node["dsn"]).netloc.split("@")[-1] for cluster in clusters for node in cluster.members() if node.get("dsn")]


def metric(http: str, name: str) -> float:
    lines = urllib.request.urlopen(http.rstrip("/") + "/metrics", timeout=5).read().decode().splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(name))


class Gateway:
    """`ledgerline gateway` on the ports 90 to 92 of the hundred."""

    def __init__(self, nodes: list[str], *options: object) -> None:
        self.port, self.http = args.port + 90, f"http://127.0.0.1:{args.port + 92}"
        self.command = [args.binary, "gateway", "--nodes", ",".join(nodes), "--listen", f"127.0.0.1:{self.port}", *map(str, options)]

    def __enter__(self) -> "Gateway":
        self.process = subprocess.Popen(self.command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert until(self.is_listening, 10), "the gateway did not start"
        time.sleep(1)
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def session(self, user: str, password: str, reads: bool = False) -> Session:
        return Session(f"postgresql://127.0.0.1:{self.port + reads}/ledgerline", user=user, password=password)


@contextlib.contextmanager
def folder() -> Iterator[Path]:
    path = Path(tempfile.mkdtemp(prefix="case-"))
    try:
        yield path
    finally:
        shutil.rmtree(path, ignore_errors=True)


@contextlib.contextmanager
def restored(archive: Path, *options: object, port: int = args.port + 40) -> Iterator[LocalCluster]:
    """Runs `ledgerline restore`, and stops the new cluster afterwards."""
    with folder() as parent:
        cluster = LocalCluster(args.binary, parent / "copy")
        try:
            cluster.run("restore", "--from", f"file://{archive}", *options, *flags(port=port, **SMALL))
            yield cluster
        finally:
            cluster.down()


def trust(secrets: Path, other: Path) -> None:
    """Appends another cluster's public `ca.pem` to that of a secrets directory."""
    (secrets / "ca.pem").write_text((secrets / "ca.pem").read_text() + "\n" + (other / "ca.pem").read_text())


def addresses(cluster: Cluster) -> tuple[str, str]:
    """The writer's and the replicas' address of a cluster that was started with `gateway=True`."""
    gateway = cluster.status()["gateway"]
    return gateway["dsn"], gateway["replicas_dsn"]


def is_error(answer: object) -> bool:
    return isinstance(answer, str) and answer != "ok"


def kill(node: Json, how: int = 9) -> None:
    os.kill(node["pid"], how)


class Cable:
    """A TCP proxy to one node, on a port from 93 up. It can slow, drop or cut what the node sends."""

    def __init__(self, node: str, offset: int = 93) -> None:
        self.node, self.address = node, f"127.0.0.1:{args.port + offset}"
        self.bytes_a_second, self.drops, self.delivered = 0, False, 0
        self.sockets: list[socket.socket] = []
        self.listener = socket.create_server(("127.0.0.1", args.port + offset))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        host, port = self.node.split(":")
        while True:
            near, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                far = socket.socket()
                # A small buffer, so that what waits does so at the node, as before a slow cable.
                far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
                far.connect((host, int(port)))
                self.sockets += [near, far]
                for ends in ((near, far, False), (far, near, True)):
                    ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket, is_from_node: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                if is_from_node and self.bytes_a_second:
                    time.sleep(len(data) / self.bytes_a_second)
                if not (is_from_node and self.drops):
                    sink.sendall(data)
                    self.delivered += len(data) * is_from_node
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self) -> None:
        for end in self.sockets:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        self.drops = False
