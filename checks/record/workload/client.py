"""What all clients share: the loop that connects and steps, and how an outcome is recorded."""

import ctypes
import multiprocessing
import random
import time
from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path
from time import monotonic as now

import psycopg

from events import Event, Log
from workload.schema import Link, Rows


@dataclass
class Run:
    """The options that clients need, and the memory that their processes share."""

    out: Path
    seed: int
    dsn: dict[str, str]
    keys: int
    big: float
    persist: bool

    def __post_init__(self) -> None:
        self.stop = multiprocessing.RawValue(ctypes.c_bool)
        self.xids = multiprocessing.RawArray(ctypes.c_int64, 12)  # recent transactions, for readers to ask about
        self.lsn = multiprocessing.Array(ctypes.c_char, 64)  # a recent position, for min_lsn


def failure(error: Exception) -> Event:
    return dict(code=getattr(error, "sqlstate", None) or getattr(error, "pgcode", None) or "lost", error=str(error)[:240])


class Client:
    pause = 0.01
    database: str | None = None  # in place of the one that its address names
    link: Link

    def __init__(self, name: str, run: Run, node: str = "writer") -> None:
        self.name, self.run, self.node = name, run, node
        self.count = self.links = 0
        self.r = random.Random(f"{run.seed}{name}")

    def main(self, number: int) -> None:
        """`number` is below 100 and this client's alone. It ends each of the client's ids."""
        self.number, self.log = number, Log(self.run.out, self.name)
        while not self.done():
            self.session()
            time.sleep(0.1)

    def session(self) -> None:
        try:
            self.connect(self.r.choice([None, 0, 3]) if self.name.startswith(("transfer", "turn", "read")) else None)
        except psycopg.Error:
            return
        try:
            self.connected()
            while not self.done() and not self.link.closed:
                self.step()
                time.sleep(self.r.random() * 2 * self.pause)
        except psycopg.Error as error:
            self.put("error", **failure(error))
        self.link.close()

    def connect(self, prepare_threshold: int | None) -> None:
        self.link = psycopg.connect(
            self.run.dsn[self.node], dbname=self.database, autocommit=True, prepare_threshold=prepare_threshold, application_name=self.name
        )
        self.links += 1

    def done(self) -> bool:
        return self.run.stop.value

    def connected(self) -> None:
        """Prepares each new connection."""

    def step(self) -> None:
        raise NotImplementedError

    def put(self, kind: str, **fields: object) -> None:
        self.log.put(kind, conn=f"{self.name}/{self.links}", **fields)

    def query(self, sql: str, params: Sequence[object] | None = None) -> Rows:
        cursor = self.link.execute(sql, params, prepare=None if params else False)
        self.tag, self.rowcount = cursor.statusmessage, cursor.rowcount
        return cursor.fetchall() if cursor.description else []

    def new_id(self) -> int:
        self.count += 1
        return self.count * 100 + self.number

    def commit(self, e: Event) -> None:
        e["sent"] = now()
        self.query("COMMIT")
        e["outcome"] = "ok" if self.tag == "COMMIT" else "failed"

    def failed(self, e: Event, error: psycopg.Error) -> None:
        e.update(failure(error), end=now())
        e["outcome"] = "unknown" if "sent" in e and e["code"] in ("lost", "08007") else "failed"
        try:
            if e["code"] == "25006":
                self.link.close()
            else:
                self.query("ROLLBACK")
        except psycopg.Error:
            self.link.close()


def start_all(clients: list[Client], first_number: int = 0) -> dict[str, BaseProcess]:
    """Runs each in a process of its own, and returns those by name."""
    workers: dict[str, BaseProcess] = {}
    for number, client in enumerate(clients, first_number):
        workers[client.name] = multiprocessing.get_context("fork").Process(target=client.main, args=[number], name=client.name, daemon=True)
        workers[client.name].start()
    return workers
