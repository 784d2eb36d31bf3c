"""Counts a group's rows and inserts the count, under SERIALIZABLE or an advisory lock. In any serial order the counts are 0, 1, 2..."""

from time import monotonic as now

import psycopg

from events import Event
from workload.client import Client


class Turns(Client):
    pause = 0.03

    def step(self) -> None:
        grp = int(now() * 3) % 1000000 * 2 + (self.r.random() < 0.3)
        e: Event = dict(id=self.new_id(), grp=grp, start=now())
        try:
            self.query(f"BEGIN; SELECT pg_advisory_xact_lock({grp})" if grp % 2 else "BEGIN ISOLATION LEVEL SERIALIZABLE")
            e["n"] = self.query("SELECT count(*) FROM turns WHERE " + self.r.choice([f"grp = {grp}", f"tags @> ARRAY[{grp}]", f"grp + 0 = {grp}"]))[0][0]
            self.query(f"INSERT INTO turns VALUES ({e['id']}, {grp}, ARRAY[{grp}], {e['n']})")
            self.commit(e)
        except psycopg.Error as error:
            self.failed(e, error)
        self.put("turn", **e)
