"""Deletes and updates thousands of neighbouring rows, in a table that the server can sweep.

It sweeps no table that is published or has a second index, so it sweeps none of the owners'. This one has a database of its own."""

import time
from time import monotonic as now

import psycopg

from events import Event
from workload.client import Client, Run, failure
from workload.schema import Query

SWEEPERS, KEYS = 2, 6000
SCHEMA = [
    "CREATE TABLE swept (k int PRIMARY KEY, v int NOT NULL, touched int NOT NULL DEFAULT 0, pad text)",
    "CREATE TABLE heads (o int PRIMARY KEY, version int NOT NULL, last bigint NOT NULL)",
    f"INSERT INTO heads SELECT g, 0, 0 FROM generate_series(0, {SWEEPERS - 1}) g",
]
Model = dict[int, int]  # each row's v, by k


def sums(rows: Model) -> list[int]:
    return [len(rows), sum(k * v for k, v in rows.items())]


def state(query: Query) -> Event:
    """Each sweeper's version, its last transaction and the sums of its rows, from one snapshot."""
    mine = f"k >= o * {KEYS} AND k < (o + 1) * {KEYS}"
    return dict(
        heads=query(
            f"SELECT version, last, (SELECT json_build_array(count(*), coalesce(sum(k::bigint * v), 0)) FROM swept WHERE {mine}) FROM heads ORDER BY o"
        )
    )


class InSweeps(Client):
    database = "sweeps"


class Sweeper(InSweeps):
    """Owns a range of keys, and knows exactly what it must hold."""

    pause = 0.15

    def __init__(self, name: str, run: Run, o: int) -> None:
        super().__init__(name, run)
        self.o, self.keys = o, range(o * KEYS, (o + 1) * KEYS)
        self.models: dict[int, Model] = {}  # after the last transaction that was seen, and after the last COMMIT sent, by id

    def connected(self) -> None:
        if not self.models:  # a clone begins with rows
            last = self.query(f"SELECT last FROM heads WHERE o = {self.o}")[0][0]
            self.models[last] = dict(self.query(f"SELECT k, v FROM swept WHERE k BETWEEN {self.keys[0]} AND {self.keys[-1]}"))

    def step(self) -> None:
        e: Event = dict(id=self.new_id(), o=self.o, start=now(), ops=[], deleted=0)
        try:
            self.query("BEGIN")
            version, last = e["saw"] = self.query(f"SELECT version, last FROM heads WHERE o = {self.o} FOR UPDATE")[0]
            self.models = {last: self.models.get(last, {})}  # the checker reports any other transaction
            rows = dict(self.models[last])
            for _ in range(self.r.randint(1, 3)):
                rows = self.change_or_undo(e, rows)
            self.query(f"UPDATE heads SET version = version + 1, last = {e['id']} WHERE o = {self.o}")
            e.update(version=version + 1, sums=sums(rows))
            self.models[e["id"]] = rows
            self.commit(e)
        except psycopg.Error as error:
            self.failed(e, error)
        self.put("sweep", **e)

    def change_or_undo(self, e: Event, rows: Model) -> Model:
        if self.r.random() >= 0.2:
            return self.change(e, rows)
        self.query("SAVEPOINT s")
        self.change(e | {"deleted": 0}, rows)
        self.query("ROLLBACK TO s")
        return rows

    def change(self, e: Event, rows: Model) -> Model:
        r = self.r
        span, step, x = r.choice([300, 2000, KEYS]), r.choice([1, 1, 3]), r.randrange(1000)
        keys = self.keys[r.randint(0, KEYS - span) :][:span]
        have, where = {k for k in keys if k in rows}, f"k BETWEEN {keys[0]} AND {keys[-1]}"
        if len(have) < span // 2:
            sql = f"INSERT INTO swept SELECT g, (g + {x}) % 1000, 0, repeat('x', {r.choice([0, 60])}) FROM generate_series({keys[0]}, {keys[-1]}) g"
            sql, count, after = f"{sql} ON CONFLICT DO NOTHING", span - len(have), {k: (k + x) % 1000 for k in keys} | rows
        elif r.random() < 0.3:
            sql, count, after = f"UPDATE swept SET v = (v + {x}) % 1000 WHERE {where}", len(have), rows | {k: (rows[k] + x) % 1000 for k in have}
        else:
            gone = {k for k in have if rows[k] % step == 0}
            sql, count, after = f"DELETE FROM swept WHERE {where} AND v % {step} = 0", len(gone), {k: v for k, v in rows.items() if k not in gone}
            e["deleted"] = max(e["deleted"], count)
        e["ops"].append(sql)
        self.query(sql)
        if self.rowcount != count:
            self.put("answer", id=e["id"], what=sql, expected=count, got=self.rowcount)
        return after


class Rival(InSweeps):
    """Locks or changes single rows in the sweepers' way, but nothing that their models hold. A row that it has locked must stay."""

    def step(self) -> None:
        k = self.r.randrange(SWEEPERS * KEYS)
        take = self.r.choice([f"SELECT FROM swept WHERE k = {k} FOR KEY SHARE", f"UPDATE swept SET touched = touched + 1 WHERE k = {k}"])
        try:
            self.query("BEGIN")
            self.query(take)
            if self.rowcount:
                time.sleep(self.r.random() * 0.03)
                if not self.query(f"SELECT k FROM swept WHERE k = {k}"):
                    self.put("answer", what=f"after {take}", expected=[k], got=[])
            self.query("COMMIT")
        except psycopg.Error as error:
            self.put("error", **failure(error))
            self.link.close()


class Witness(InSweeps):
    """Stays with one node, and reads what the sweepers have left."""

    pause = 0.2

    def step(self) -> None:
        start = now()
        self.put("swept", **state(self.query), start=start, node=self.node)
