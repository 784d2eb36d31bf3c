"""A client that sends single messages of PostgreSQL's protocol. libpq does the login."""
import os
import socket
import struct
from collections.abc import Sequence

import psycopg

from rig import Option


def message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def text(value: str) -> bytes:
    return value.encode() + b"\0"


def Query(sql: str) -> bytes:
    return message(b"Q", text(sql))


def Parse(sql: str, name: str = "", types: Sequence[int] = ()) -> bytes:
    return message(b"P", text(name) + text(sql) + struct.pack(f"!H{len(types)}I", len(types), *types))


def Bind(statement: str = "", portal: str = "", params: Option = (), formats: Sequence[int] = (), results: Sequence[int] = ()) -> bytes:
    params = [value.encode() if isinstance(value, str) else value for value in params]
    values = b"".join(struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value for value in params)
    def codes(codes: Sequence[int]) -> bytes:
        return struct.pack(f"!H{len(codes)}H", len(codes), *codes)
    return message(b"B", text(portal) + text(statement) + codes(formats) + struct.pack("!H", len(params)) + values + codes(results))


def Execute(portal: str = "", rows: int = 0) -> bytes:
    return message(b"E", text(portal) + struct.pack("!i", rows))


def Describe(kind: str, name: str = "") -> bytes:
    return message(b"D", kind.encode() + text(name))


def Close(kind: str, name: str = "") -> bytes:
    return message(b"C", kind.encode() + text(name))


def Run(sql: str, *params: Option) -> bytes:
    return Parse(sql) + Bind(params=params) + Execute()


Sync, Flush, CopyDone = message(b"S"), message(b"H"), message(b"c")


class Wire:
    def __init__(self, dsn: str, **login: Option) -> None:
        self.link = psycopg.connect(dsn, autocommit=True, sslmode="disable", connect_timeout=10, **login)
        self.socket, self.input = socket.socket(fileno=os.dup(self.link.fileno())), b""

    def close(self) -> None:
        self.socket.close()
        self.link.close()

    def send(self, data: bytes) -> None:
        self.socket.settimeout(30)
        self.socket.sendall(data)

    def next(self, seconds: float = 30) -> str:
        """The next reply in words, such as "C INSERT 0 1", "E 23505" or "Z I"; or else "silence" or "closed"."""
        self.socket.settimeout(seconds)
        while len(self.input) < 5 or len(self.input) <= struct.unpack("!i", self.input[1:5])[0]:
            try:
                more = self.socket.recv(1 << 16)
            except TimeoutError:
                return "silence"
            except OSError:
                more = b""
            if not more:
                return "closed"
            self.input += more
        end = 1 + struct.unpack("!i", self.input[1:5])[0]
        kind, body, self.input = chr(self.input[0]), self.input[5:end], self.input[end:]
        self.body = body
        if kind in "EN":
            fields = {field[:1]: field[1:].decode() for field in body.split(b"\0") if field}
            self.said = fields[b"M"]
            return f"{kind} {fields[b'C']}" + (" FATAL" if fields[b"S"] == "FATAL" else "")
        if kind == "D":
            values, at = [], 2
            while at < len(body):
                length = struct.unpack("!i", body[at:at + 4])[0]
                values.append("null" if length < 0 else repr(body[at + 4:at + 4 + length])[2:-1])
                at += 4 + max(length, 0)
            return "D " + "|".join(values)
        if kind in "CZSdA":
            return f"{kind} " + body[4 * (kind == "A"):].decode(errors="replace").replace("\0", " ").strip()
        return kind

    def __call__(self, data: bytes | str, until: str = "Z", seconds: float = 30) -> list[str]:
        """Sends messages, or a query string, and returns the replies up to one that starts with `until`."""
        try:
            self.send(Query(data) if isinstance(data, str) else data)
        except OSError:
            pass
        replies = [self.next(seconds)]
        while not replies[-1].startswith(until) and replies[-1] not in ("silence", "closed"):
            replies.append(self.next(seconds))
        return replies
