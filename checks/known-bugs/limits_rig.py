"""What the scripts of W11700 and after share: a node's memory and metrics, and many plain sessions."""
import asyncio
import base64
import functools
import hashlib
import hmac
import os
import resource
import struct
import urllib.parse
import urllib.request
from typing import Self

from rig import Answer, Json

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def resident_mb(pid: int) -> int:
    try:
        with open(f"/proc/{pid}/statm") as file:
            return int(file.read().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20
    except OSError:
        return 0


def threads(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/task"))


def metric(node: Json, name: str) -> float:
    """The sum of the metric's series on a node, which is an entry of `status`."""
    text = urllib.request.urlopen(node["http"].rstrip("/") + "/metrics", timeout=20).read().decode()
    return sum(float(line.split()[-1]) for line in text.splitlines() if line.split("{")[0].split(" ")[0] == name)


salted = functools.cache(lambda password, salt, rounds: hashlib.pbkdf2_hmac("sha256", password, salt, rounds))


class Wire:
    """A session without TLS that costs the client little, so that one process can have thousands.

    Calling it sends a simple query, and gives its rows of text, or its SQLSTATE, or "connection lost".
    """

    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    @classmethod
    async def open(cls, dsn: str) -> Self:
        url, self = urllib.parse.urlsplit(dsn), cls()
        self.reader, self.writer = await asyncio.open_connection(url.hostname, url.port, limit=1 << 20)
        self.send(b"", struct.pack("!i", 196608) + f"user\0{url.username}\0database\0{url.path[1:]}\0\0".encode())
        first = "n=,r=" + base64.b64encode(os.urandom(18)).decode()
        while True:
            kind, body = await self.receive()
            if kind == b"E":
                self.close()
                raise ConnectionError(self.fields(body)["C"])
            if kind == b"Z":
                return self
            if kind == b"R" and body[3] == 10:
                self.send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first.encode())
            if kind == b"R" and body[3] == 11:
                told = dict(part.split("=", 1) for part in body[4:].decode().split(","))
                key = hmac.digest(salted((url.password or "").encode(), base64.b64decode(told["s"]), int(told["i"])), b"Client Key", "sha256")
                last = "c=biws,r=" + told["r"]
                signature = hmac.digest(hashlib.sha256(key).digest(), f"{first},{body[4:].decode()},{last}".encode(), "sha256")
                self.send(b"p", last.encode() + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature, strict=True))))

    def send(self, kind: bytes, body: bytes) -> None:
        self.writer.write(kind + struct.pack("!i", len(body) + 4) + body)

    async def receive(self) -> tuple[bytes, bytes]:
        try:
            head = await self.reader.readexactly(5)
            return head[:1], await self.reader.readexactly(struct.unpack("!i", head[1:])[0] - 4)
        except asyncio.IncompleteReadError:
            raise ConnectionError("connection lost") from None

    @staticmethod
    def fields(body: bytes) -> dict[str, str]:
        return {part[:1]: part[1:] for part in body.decode(errors="replace").split("\0") if part}

    async def __call__(self, sql: str) -> Answer:
        self.send(b"Q", sql.encode() + b"\0")
        return await self.answer()

    async def answer(self) -> Answer:
        rows: list[tuple[str | None, ...]] = []
        state = None
        try:
            while True:
                kind, body = await self.receive()
                if kind == b"D":
                    row, at = [], 2
                    while at < len(body):
                        length = struct.unpack_from("!i", body, at)[0]
                        row.append(body[at + 4:at + 4 + length].decode() if length >= 0 else None)
                        at += 4 + max(length, 0)
                    rows.append(tuple(row))
                elif kind == b"E":
                    self.error = self.fields(body)
                    state = self.error["C"]
                elif kind == b"Z":
                    return state or rows
        except OSError:
            self.close()
            return state or "connection lost"

    @property
    def is_open(self) -> bool:
        return not self.writer.is_closing()

    def close(self) -> None:
        self.writer.close()


async def crowd(dsn: str, count: int) -> list[Wire]:
    """Opens so many sessions, 200 at a time."""
    sessions: list[Wire] = []
    while len(sessions) < count:
        sessions += await asyncio.gather(*(Wire.open(dsn) for _ in range(min(200, count - len(sessions)))))
    return sessions
