"""Reads pgoutput into a mirror of the owners' tables, and records each transaction with the sums that it leaves."""

import select
import struct
from typing import Any

import psycopg2
import psycopg2.extras
from events import Event
from workload.client import Client, Run, failure
from workload.schema import OWNERS, SHARED, row_hash

Tuples = dict[str, list[Any]]  # the "old" and the "new" row, as text or None
Changes = list[tuple[str, str, Tuples]]  # each with its kind of message and its table


def decode_tuples(data: bytes) -> Tuples:
    tuples: Tuples = {}
    at = 5
    while at < len(data):
        values = tuples["new" if data[at] == ord("N") else "old"] = []
        n, at = struct.unpack_from(">H", data, at + 1)[0], at + 3
        for _ in range(n):
            if data[at] == ord("t"):
                size = struct.unpack_from(">I", data, at + 1)[0]
                values.append(data[at + 5 : at + 5 + size].decode())
                at += 5 + size
            else:
                values.append(None)
                at += 1
    return tuples


class Stream(Client):
    def __init__(self, name: str, run: Run) -> None:
        super().__init__(name, run)
        self.mirror: dict[str, dict[int, int]] = {}  # each row's hash, by table and key
        self.totals: dict[tuple[str, int], list[int]] = {}  # by table and owner
        self.position, self.has_everything = 0, False

    def done(self) -> bool:
        return self.has_everything

    def session(self) -> None:
        try:
            link = psycopg2.connect(self.run.dsn["writer"], connection_factory=psycopg2.extras.LogicalReplicationConnection)
        except psycopg2.Error:
            return
        self.links += 1
        try:
            self.follow(link.cursor(cursor_factory=psycopg2.extras.ReplicationCursor))
        except psycopg2.Error as error:
            self.put("error", **failure(error))
        link.close()

    def follow(self, cursor: psycopg2.extras.ReplicationCursor) -> None:
        named = self.position * (self.r.random() < 0.5)
        cursor.start_replication("feed", start_lsn=named, options=dict(proto_version="1", publication_names="everything"), status_interval=1)
        relations: dict[bytes, str] = {}
        changes: Changes = []
        while not self.done():
            if (message := cursor.read_message()) is None:
                select.select([cursor], [], [], 0.2)
                continue
            data = message.payload
            kind = chr(data[0])
            if kind == "B":
                changes = []
            elif kind == "R":
                relations[data[1:5]] = data[5:].split(b"\0")[1].decode().split("_")[0]
            elif kind == "T":
                changes += [("T", relations[data[i : i + 4]], {}) for i in range(6, len(data), 4)]
            elif kind in "IUD":
                changes.append((kind, relations[data[1:5]], decode_tuples(data)))
            elif kind == "C":
                end = struct.unpack_from(">Q", data, 10)[0]
                self.committed(changes, end, named)
                cursor.send_feedback(flush_lsn=end)
                if self.r.random() < 0.0005:
                    return

    def committed(self, changes: Changes, end: int, named: int) -> None:
        e: Event = dict(lsn=end, named=named, repeat=end <= self.position, changes=len(changes), odd=[])
        for t in "ledger", "accounts", "heads", "pots":
            e[t] = [[int(v) for v in c[2]["new"]] for c in changes if c[1] == t]
        e["turns"] = [int(c[2]["new"][0]) for c in changes if c[1] == "turns"]
        if not e["repeat"]:
            self.apply(changes, e["odd"])
            e["sums"] = {t: self.totals.get((t, o), [0, 0, 0]) for o, *_ in e["heads"] for t in SHARED + [f"own{o}"]}
            self.position = end
        self.put("streamed", **e | {"odd": e["odd"][:5]})
        self.has_everything = -1 in e["turns"]

    def apply(self, changes: Changes, odd: list[str]) -> None:
        def count(t: str, k: int, h: int, sign: int) -> None:
            total = self.totals.setdefault((t, k % OWNERS), [0, 0, 0])
            total[:] = total[0] + sign, total[1] + sign * h, total[2] + sign * k

        for kind, t, tuples in changes:
            if t not in SHARED and not t.startswith("own"):
                continue
            rows = self.mirror.setdefault(t, {})
            if kind == "T":
                while rows:
                    count(t, *rows.popitem(), -1)
            if kind in "UD":
                k = int((tuples.get("old") or tuples["new"])[0])
                if t == "heap" and rows.get(k) != row_hash(k, *tuples["old"][2:6]):
                    odd.append(f"wrong old row {t} {k}")
                if k in rows:
                    count(t, k, rows.pop(k), -1)
                else:
                    odd.append(f"{kind} of absent {t} {k}")
            if kind in "IU":
                k = int(tuples["new"][0])
                if k in rows:
                    odd.append(f"{kind} of present {t} {k}")
                    count(t, k, rows[k], -1)
                rows[k] = row_hash(k, *tuples["new"][2:6])
                count(t, k, rows[k], 1)
