"""Keeps a mostly idle session on a gateway, and checks at each step that it still has all its state, on whichever node."""

import threading
import time
from time import monotonic as now

import psycopg

from events import Event
from workload.client import Client, failure

# What a session can hold that cannot move, each with a query that gives true for as long as it is held.
TIES = {
    "advisory lock": ("SELECT pg_advisory_lock_shared(-7)", "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"),
    "temporary table": ("CREATE TEMP TABLE kept AS SELECT 1", "SELECT to_regclass('pg_temp.kept') IS NOT NULL"),
    "cursor": ("DECLARE kept CURSOR WITH HOLD FOR SELECT 1", "SELECT count(*) = 1 FROM pg_cursors WHERE name = 'kept'"),
    "listener": ("LISTEN kept", "SELECT count(*) = 1 FROM pg_listening_channels()"),
}
SETTINGS = {
    "app.label": ["it's", "two words", "é", ""],
    "TimeZone": ["UTC", "Asia/Tokyo", "America/Lima"],
    "search_path": ["public", "elsewhere, public"],
    "lock_timeout": ["0", "7s"],
    "role": ["none", "keepers"],
}
SCHEMA = "CREATE ROLE keepers", "CREATE SEQUENCE kept_numbers", "GRANT ALL ON kept_numbers TO keepers"


def role(name: str) -> str:
    return f'CREATE ROLE "{name}" LOGIN IN ROLE keepers'


class Keeper(Client):
    pause = 0

    def connect(self, prepare_threshold: int | None) -> None:
        self.set_password()
        dsn = f"{self.run.dsn[self.node]} user={self.name} password={self.password}"
        self.link = psycopg.connect(dsn, autocommit=True, prepare_threshold=0, application_name=self.name)
        self.links += 1

    def set_password(self) -> None:
        self.password = f"secret{self.r.randrange(10**9)}"
        with psycopg.connect(self.run.dsn["direct"], autocommit=True, options="-c statement_timeout=3s") as link:
            link.execute(f"ALTER ROLE \"{self.name}\" PASSWORD '{self.password}'")

    def connected(self) -> None:
        self.settings: dict[str, str] = {}
        self.expected: dict[str, object] = {"SELECT session_user": self.name}  # each query with its answer
        self.tie, self.since = "", now()
        self.query("SELECT %s::int", [0])  # prepared by the protocol

    def step(self) -> None:
        e: Event = dict(node=self.node, since=self.since, start=now(), tie=self.tie, wrong=[], outcome="ok")
        try:
            self.check(e)
            self.change(e)
        except psycopg.Error as error:
            e.update(failure(error), outcome="failed", has_ended=self.link.closed, tie=self.tie)
            self.link.close()  # since it is not known which change was made
        self.put("keeper", **e)
        self.since = now()
        deadline = now() + self.r.choice([0.02, 0.3, 2, 6]) * self.r.random()
        while now() < deadline and not self.done() and not self.link.closed:
            time.sleep(0.02)

    def check(self, e: Event) -> None:
        e["process"] = str(self.query("SELECT pg_postmaster_start_time() AT TIME ZONE 'UTC'")[0][0])
        answers = {f"SHOW {name}": value for name, value in self.settings.items()} | self.expected
        e["wrong"] = [[sql, answer, got] for sql, answer in answers.items() if (got := self.query(sql)[0][0]) != answer]
        if (got := self.query("SELECT %s::int", [7])[0][0]) != 7:
            e["wrong"].append(["a prepared statement", 7, got])

    def change(self, e: Event) -> None:
        r, dice = self.r, self.r.random()
        name = r.choice(list(SETTINGS))
        value = r.choice(SETTINGS[name])
        if dice < 0.4:
            self.query("SELECT set_config(%s, %s, false)", [name, value])
            self.settings[name] = value
        elif dice < 0.5:
            # psycopg would forget its prepared statements if it saw a ROLLBACK's tag.
            self.link.pgconn.exec_(b"BEGIN; SET app.label = 'undone'; ROLLBACK")
        elif dice < 0.65:
            number, statement = r.randrange(1000), f"kept{r.randrange(3)}"
            self.query(f"DEALLOCATE {statement}; " * (f"EXECUTE {statement}(1)" in self.expected) + f"PREPARE {statement}(int) AS SELECT $1 + {number}")
            self.expected[f"EXECUTE {statement}(1)"] = number + 1
        elif dice < 0.75 and self.node == "writer":
            self.expected["SELECT currval('kept_numbers')"] = self.expected["SELECT lastval()"] = self.query("SELECT nextval('kept_numbers')")[0][0]
        elif dice < 0.9:
            self.cancel(e)
        elif dice < 0.93 and not self.tie and self.node == "writer":
            self.tie = r.choice(list(TIES))
            self.query(TIES[self.tie][0])
            self.expected[TIES[self.tie][1]] = True
        elif dice < 0.95 and not self.tie:
            self.tie = "old password"
            self.set_password()
            e["process"] = str(self.query("SELECT pg_postmaster_start_time() AT TIME ZONE 'UTC'")[0][0])
            e["tie"] = self.tie

    def cancel(self, e: Event) -> None:
        """A cancel that comes before its statement is ignored, so it is repeated."""
        ended = threading.Event()

        def insist() -> None:
            while not ended.wait(0.1):
                try:
                    self.link.cancel()
                except psycopg.Error:
                    return

        (thread := threading.Thread(target=insist)).start()
        try:
            self.query("SELECT pg_sleep(4)")
            e["cancelled"] = False
        except psycopg.errors.QueryCanceled:
            e["cancelled"] = True
        finally:
            ended.set()
            thread.join()
