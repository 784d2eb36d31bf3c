"""Stays with one node. Reads the versions, and in the same snapshot, perhaps much later, the ledger and the owners' tables."""

import time
from contextlib import closing
from functools import partial
from time import monotonic as now

import psycopg

from events import Event
from workload.client import Client, Run, failure
from workload.schema import CROWD, OWNERS, PATHS, SHARED, VECTOR, Query, fetch, table_sums


class Reader(Client):
    pause = 0.02

    def __init__(self, name: str, run: Run, node: str, hold: float = 0) -> None:
        super().__init__(name, run, node)
        self.hold = hold  # the longest that it keeps a snapshot, in seconds
        self.is_in_source = not node.startswith("standby")  # a standby has its own positions, and hears of outcomes late

    def connected(self) -> None:
        self.query(f"SET max_parallel_workers_per_gather = {self.r.choice([0, 2])}; SET min_parallel_table_scan_size = '64kB'")

    def step(self) -> None:
        r = self.r
        e: Event = dict(node=self.node, start=now())
        deep = self.hold or r.random() < 0.08
        try:
            if r.random() < 0.1 and self.run.lsn.value and self.is_in_source:
                self.query(f"SET ledgerline.min_lsn = '{self.run.lsn.value.decode()}'")
            if deep:
                self.query(f"BEGIN ISOLATION LEVEL REPEATABLE READ {r.choice(['READ ONLY', ''])}")
            e["accounts"], e["heads"], e["pots"], e["snapshot"] = self.query(VECTOR + " WHERE %s", [True])[0]
            e["end"] = now()
            if deep:
                time.sleep(r.random() * self.hold)
                self.read_tables(e)
                self.query("COMMIT")
        except psycopg.Error as error:
            self.put("error", **failure(error))
            self.query("ROLLBACK")
            time.sleep(0.05)
        finally:
            if "accounts" in e:
                self.put("read", **e)
        if r.random() < 0.2 and self.is_in_source and (xids := [x for x in self.run.xids if x]):
            start = now()
            self.put("status", node=self.node, start=start, answers=self.query(f"SELECT x, pg_xact_status(x::text::xid8) FROM unnest(ARRAY{xids}) x"))

    def read_tables(self, e: Event) -> None:
        if self.r.random() >= 0.15:
            return self.read_through(self.query, e)
        name = self.query("SELECT pg_export_snapshot()")[0][0]
        with closing(psycopg.connect(self.run.dsn[self.node], autocommit=True)) as other:
            other.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{name}'")
            e["imported"] = True
            self.read_through(partial(fetch, other), e)

    def read_through(self, query: Query, e: Event) -> None:
        r = self.r
        e["ledger"] = query("SELECT count(*), coalesce(sum(id), 0)::bigint FROM ledger")[0]
        e["tables"], e["crowd"] = [], query(CROWD)[0]
        for t in r.sample([t for t in SHARED if (t, self.node) != ("heap", "mirror")] + [f"own{r.randrange(OWNERS)}"], 4 if self.hold else 1):
            path = r.choice(PATHS)
            e["tables"].append([t, path, table_sums(query, t, path)])
        e["again"] = query(VECTOR)[0][:3]
