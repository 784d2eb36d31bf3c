"""K241: a writer that can read etcd but not write to it keeps its role, though a replica could do both.

The writer alone reaches etcd through a relay on loopback, which then spoils each request that stores its registration, so that etcd refuses
those and answers its reads. With --control the relay passes nothing at all, and the writer hands over.
"""
import contextlib
import socket
import threading
from collections.abc import Sequence
from pathlib import Path

from operator_rig import Fleet
from rig import args, ports, until, verdict

RELAY_PORT, WATCHED_SECONDS = args.port + 95, 45
FRAME_HEADER_BYTES, MESSAGE_HEADER_BYTES, DATA = 9, 5, 0
is_failing = threading.Event()


def spoil_writes(data: bytes) -> bytes:
    """Overwrites the gRPC message of each HTTP/2 frame that carries a node's address, as a registration does and no read."""
    frames, start = bytearray(data), 0
    while (body := start + FRAME_HEADER_BYTES) <= len(frames):
        end = min(body + int.from_bytes(frames[start : start + 3], "big"), len(frames))
        if frames[start + 3] == DATA and b"127.0.0.1:" in frames[body:end]:
            frames[body + MESSAGE_HEADER_BYTES : end] = b"\xff" * (end - body - MESSAGE_HEADER_BYTES)
        start = end
    return bytes(frames)


def forward(source: socket.socket, target: socket.socket, is_to_etcd: bool) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if not is_failing.is_set():
                target.sendall(data)
            elif not args.control:
                target.sendall(spoil_writes(data) if is_to_etcd else data)
        target.shutdown(socket.SHUT_WR)


def relay() -> None:
    with socket.create_server(("127.0.0.1", RELAY_PORT)) as listener:
        while True:
            client, _ = listener.accept()
            etcd = socket.create_connection(("127.0.0.1", int(ports.etcd_url.rsplit(":", 1)[1])))
            for ends in (client, etcd, True), (etcd, client, False):
                threading.Thread(target=forward, args=ends, daemon=True).start()


class RelayedFleet(Fleet):
    """Starts db-1 with a copy of the cluster's file, in which etcd's address is the relay's."""

    def spawn(self, name: str, command: Sequence[str], **env: str) -> None:
        if name == "db-1":
            own = self.dir / "relayed.toml"
            own.write_text(Path(self.file).read_text().replace(ports.etcd_url, f"http://127.0.0.1:{RELAY_PORT}"))
            command = [str(self.binary), "node", "--config", str(own), name]
        super().spawn(name, command, **env)


threading.Thread(target=relay, daemon=True).start()
with RelayedFleet() as fleet:
    assert fleet.writer() == "db-1"
    is_failing.set()
    has_handed_over = until(lambda: fleet.writer() == "db-2", WATCHED_SECONDS)
    refuses_writes = "takes no writes" in str(fleet.problems())
    assert has_handed_over or refuses_writes, "the relay did not make the writer's writes fail"
    verdict(not has_handed_over, f"the writer is {fleet.writer()}; status says that the store takes no writes: {refuses_writes}")
