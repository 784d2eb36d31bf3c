"""Clients of a clone, which begin with what its parent had."""

from time import monotonic as now

import psycopg

from events import Event
from workload.changes import Row, Table
from workload.client import Client, Run
from workload.owner import Owner
from workload.schema import COLS, Rows, row_hash


def table_of(rows: Rows) -> Table:
    return {k: Row(u, v, c, pad, row_hash(k, u, v, c, pad)) for k, _, u, v, c, pad in rows}


class Heir(Owner):
    """Takes over the rows of one of the parent's owners. The clone's first audit has compared them with that owner's model."""

    def __init__(self, name: str, run: Run, o: int) -> None:
        super().__init__(name, run, o)
        self.has_inherited = False
        self.serial = 50_000  # beyond the parent's, since it makes `u` unique

    def connected(self) -> None:
        super().connected()
        if not self.has_inherited:
            self.version = self.query(f"SELECT version FROM heads WHERE o = {self.o}")[0][0]
            for t in self.tables:
                self.model[t] = table_of(self.query(f"SELECT {COLS} FROM {t} WHERE o = {self.o}"))
            self.has_inherited = True


class Duplicates(Client):
    """Inserts keys that only the parent has written. Each is a duplicate, though the clone's own storage has never seen it."""

    pause = 0.02

    def __init__(self, name: str, run: Run, inherited: list[int]) -> None:
        super().__init__(name, run)
        self.inherited = inherited

    def step(self) -> None:
        key, style = self.r.choice(self.inherited), self.r.choice(["insert", "call", "skip"])
        e: Event = dict(key=key, style=style, start=now())
        try:
            if style == "call":
                self.query("SELECT pay_simply(%s::bigint, 0, 1, 0, 0)", [key])
            else:
                self.query("INSERT INTO ledger VALUES (%s, 0, 1, 0, 0, 0, 0)" + " ON CONFLICT DO NOTHING" * (style == "skip"), [key])
            e["outcome"] = "refused" if style == "skip" and self.rowcount == 0 else "ok"
        except psycopg.errors.UniqueViolation:
            e["outcome"] = "refused"
        except psycopg.Error as error:
            self.failed(e, error)
        self.put("duplicate", **e)
