"""Owns the rows with k % OWNERS = o, which share their pages with the other owners' rows, and knows exactly what they must be.

Each transaction raises the owner's version, and records the model's sums."""

from collections.abc import Sequence
from time import monotonic as now

import psycopg

from events import Event
from workload.changes import Change, Table, sums
from workload.client import Client, Run, failure
from workload.schema import HASH, PATHS, SHARED, SUMS, Rows

Model = dict[str, Table]


def copied(model: Model) -> Model:
    return {t: dict(rows) for t, rows in model.items()}


class Owner(Client):
    pause = 0.03

    def __init__(self, name: str, run: Run, o: int) -> None:
        super().__init__(name, run)
        self.o, self.tables = o, SHARED + [f"own{o}"]
        self.model: Model = {t: {} for t in self.tables}  # as of `version`
        self.work: Model = {}  # as the open transaction must see it
        self.pending: tuple[int, Model] | None = None  # the last COMMIT sent, until the next transaction sees whether it landed
        self.version = self.serial = self.answers = self.id = 0
        self.big = False
        self.ops: list[str] = []

    def connected(self) -> None:
        self.query(
            f"SET work_mem = '{self.r.choice(['64kB', '4MB'])}'; SET min_parallel_table_scan_size = '{self.r.choice(['64kB', '4MB'])}'; "
            "SET max_parallel_workers_per_gather = 2; SET max_parallel_maintenance_workers = 2"
        )

    def expect(self, what: str, expected: object, got: object) -> None:
        self.answers += 1
        if expected != got:
            if isinstance(expected, list) and isinstance(got, list) and len(expected) + len(got) > 8:
                expected, got = [len(expected), sorted(set(expected) - set(got))[:5]], [len(got), sorted(set(got) - set(expected))[:5], "differ"]
            self.put("answer", id=self.id, what=what[:300], expected=expected, got=got, ops=self.ops)

    def query(self, sql: str, params: Sequence[object] | None = None) -> Rows:
        self.ops.append(sql[:220])
        return super().query(sql, params)

    def step(self) -> None:
        self.id, self.ops, self.answers = self.new_id(), [], 0
        e: Event = dict(id=self.id, o=self.o, start=now())
        try:
            self.begin(e)
            self.statements()
            self.end(e)
        except psycopg.Error as error:
            self.failed(e, error)
        self.put("owner", **e, ops=self.ops, answers=self.answers)

    def begin(self, e: Event) -> None:
        r = self.r
        self.query("BEGIN ISOLATION LEVEL " + r.choice(["READ COMMITTED"] * 4 + ["REPEATABLE READ"] * 2 + ["SERIALIZABLE"]))
        version, last = self.query(f"SELECT version, last FROM heads WHERE o = {self.o} FOR UPDATE")[0]
        if self.pending and last == self.pending[0]:
            self.model, self.version = self.pending[1], self.version + 1
        self.pending, e["saw"] = None, [version, last]
        self.expect("version", self.version, version)
        self.version = version
        self.work = copied(self.model)

    def statements(self) -> None:
        r = self.r
        saves: list[tuple[int, Model]] = []
        cursors: list[tuple[int, Rows, Rows]] = []  # each with the rows that it must give, and those fetched so far
        self.big, focus = r.random() < self.run.big, r.sample(self.tables, r.choice([1, 1, 2, 5]))
        for i in range(r.choice([1, 2, 4, 8, 14])):
            t, dice = r.choice(focus), r.random()
            if dice < 0.1:
                self.query(f"SAVEPOINT s{i}")
                saves.append((i, copied(self.work)))
            elif dice < 0.22 and saves:
                del saves[r.randrange(len(saves)) + 1 :]
                if r.random() < 0.75:
                    self.query(f"ROLLBACK TO s{saves[-1][0]}")
                    self.work, cursors = copied(saves[-1][1]), [c for c in cursors if c[0] < saves[-1][0]]
                else:
                    self.query(f"RELEASE s{saves.pop()[0]}")
            elif dice < 0.26 and t in SHARED:
                self.query(f"DECLARE c{i} CURSOR FOR SELECT k, {HASH} FROM {t} WHERE o = {self.o} AND {r.choice(PATHS)}")
                cursors.append((i, sorted((k, row[4]) for k, row in self.work[t].items()), self.query(f"FETCH 3 FROM c{i}") if r.random() < 0.7 else []))
            elif dice < 0.34:
                self.change_under_timeout(t)
            elif self.run.persist and self.count % 3:
                self.change_or_go_on(t)
            else:
                self.change(t)
        for i, expected, first in cursors:
            self.expect(f"cursor c{i}", expected, sorted(first + self.query(f"FETCH ALL FROM c{i}")))
        if r.random() < 0.2:
            t = r.choice(focus)
            self.expect(f"sums of {t}", sums(self.work[t]), list(self.query(f"SELECT {SUMS} FROM {t} WHERE o = {self.o} AND {r.choice(PATHS)}")[0]))
        if r.random() < 0.3:
            self.query(r.choice(["SELECT pg_current_xact_id()", "NOTIFY other", "SELECT nextval('tickets')"]))

    def end(self, e: Event) -> None:
        self.query(f"UPDATE heads SET version = version + 1, last = {e['id']} WHERE o = {self.o}")
        e.update(version=self.version + 1, sums={t: sums(rows) for t, rows in self.work.items()})
        if self.r.random() < 0.07:
            self.query("ROLLBACK")
            e["outcome"] = "failed"
        else:
            self.pending = e["id"], self.work
            self.commit(e)

    def change_under_timeout(self, t: str) -> None:
        """The statement may be stopped half-way, and is then undone."""
        before = dict(self.work[t])
        self.query("SAVEPOINT t")
        try:
            self.query(f"SET LOCAL statement_timeout = {self.r.choice([1, 2, 5, 15])}")
            self.change(t)
            self.query("SET LOCAL statement_timeout = 0")
        except psycopg.errors.QueryCanceled:
            self.query("ROLLBACK TO t")
            self.work[t] = before

    def change_or_go_on(self, t: str) -> None:
        """A statement that fails for want of a page, room or memory is undone, and the rest commits."""
        before = dict(self.work[t])
        self.query("SAVEPOINT p")
        try:
            self.change(t)
        except psycopg.Error as error:
            if error.sqlstate not in ("58030", "53000", "53100", "53200", "72000") or self.link.closed:
                raise
            self.put("undone", **failure(error))
            self.query("ROLLBACK TO p")
            self.work[t] = before

    def change(self, t: str) -> None:
        self.serial += 1
        Change(self, t).make()
