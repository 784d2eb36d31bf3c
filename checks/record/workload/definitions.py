"""Stores rising numbers in definitions, such as a view's or a role's, and reads each back on every node.

A definition has one client, so a read must give the last number that was confirmed, or a later one whose outcome is unknown."""

import psycopg

from workload.client import Client, Run, failure
from workload.schema import Link

# What each needs first, how it is given the number {n}, and how it is read. @ is the client's schema.
KINDS: dict[str, tuple[str, str, str]] = {
    "function": ("", "CREATE OR REPLACE FUNCTION @.f() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {n}'", "SELECT @.f()"),
    "routine": (
        "CREATE FUNCTION @.outer_g() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN @.g(); END'",
        "CREATE OR REPLACE FUNCTION @.g() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {n}; END'",
        "SELECT @.outer_g()",
    ),
    "view": ("", "CREATE OR REPLACE VIEW @.v AS SELECT {n} AS n", "SELECT n FROM @.v"),
    "label": (
        "CREATE TYPE @.e AS ENUM (); CREATE TABLE @.labelled (e @.e)",
        "ALTER TYPE @.e ADD VALUE '{n}'",
        "SELECT enum_last(NULL::@.e)::text",
    ),
    "comment": ("", "COMMENT ON SCHEMA @ IS '{n}'", "SELECT obj_description('@'::regnamespace, 'pg_namespace')"),
    "restart": ("CREATE SEQUENCE @.s MINVALUE 0", "ALTER SEQUENCE @.s RESTART WITH {n}", "SELECT last_value FROM @.s"),
    "setval": ("CREATE SEQUENCE @.q MINVALUE 0", "SELECT setval('@.q', {n})", "SELECT last_value FROM @.q"),
    "role": ("CREATE ROLE @", "ALTER ROLE @ CONNECTION LIMIT {n}", "SELECT rolconnlimit FROM pg_roles WHERE rolname = '@'"),
    "refresh": (
        "CREATE TABLE @.source (n int PRIMARY KEY); CREATE MATERIALIZED VIEW @.m AS SELECT max(n) AS n FROM @.source",
        "INSERT INTO @.source VALUES ({n}); REFRESH MATERIALIZED VIEW @.m",
        "SELECT n FROM @.m",
    ),
    "swap": (
        "CREATE TABLE @.t (n int)",
        "CREATE TABLE @.next AS SELECT {n} AS n FROM generate_series(1, 3000); DROP TABLE @.t; ALTER TABLE @.next RENAME TO t",
        "SELECT sum(n) / 3000 FROM @.t",
    ),
    "truncate": (
        "CREATE UNLOGGED TABLE @.u (k int PRIMARY KEY, n int)",
        "TRUNCATE @.u; INSERT INTO @.u SELECT g, {n} FROM generate_series(1, 3000) g",
        "SELECT sum(n) / 3000 FROM @.u WHERE k > 0",
    ),
    "column": (
        "CREATE TABLE @.c (k int PRIMARY KEY, n int); INSERT INTO @.c SELECT generate_series(1, 500)",
        "ALTER TABLE @.c DROP n, ADD n int DEFAULT {n}",
        "SELECT sum(n) / 500 FROM @.c",
    ),
    "rewrite": (
        "CREATE TABLE @.w (k int PRIMARY KEY, n int); CREATE INDEX ON @.w (n); INSERT INTO @.w SELECT generate_series(1, 2000)",
        "ALTER TABLE @.w ALTER n TYPE int USING {n}",
        "SELECT sum(n) / 2000 FROM @.w WHERE n >= 0",
    ),
    "partition": (
        "CREATE TABLE @.p (n int) PARTITION BY LIST (n); CREATE TABLE @.part PARTITION OF @.p DEFAULT",
        "DROP TABLE @.part; CREATE TABLE @.part AS SELECT {n} AS n; ALTER TABLE @.p ATTACH PARTITION @.part FOR VALUES IN ({n})",
        "SELECT sum(n) FROM @.p",
    ),
    "index": (
        "CREATE TABLE @.x AS SELECT generate_series(1, 3000) AS k",
        "CREATE INDEX CONCURRENTLY x_{n} ON @.x (k)",
        "SELECT max(substr(relname, 3)::int) FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = '@.x'::regclass AND indisvalid",
    ),
    "database": ("", "CREATE DATABASE @_{n}", "SELECT max(split_part(datname, '_', 2)::int) FROM pg_database WHERE datname LIKE '@%'"),
    "slot": (
        "",
        "SELECT pg_create_logical_replication_slot('@_{n}', 'pgoutput')",
        "SELECT max(split_part(slot_name, '_', 2)::int) FROM pg_replication_slots WHERE slot_name LIKE '@%'",
    ),
}
DROPS = {"index": "DROP INDEX CONCURRENTLY @.x_{n}", "database": "DROP DATABASE @_{n}", "slot": "SELECT pg_drop_replication_slot('@_{n}')"}
NOT_TRANSACTIONAL = {"setval"}  # as in PostgreSQL, an error does not undo it


def schema(name: str) -> list[str]:
    statements = ["CREATE SCHEMA @", *(sql.format(n=0) for make, write, _ in KINDS.values() for sql in (make, write) if sql)]
    return [sql.replace("@", name) for sql in statements]


class Definitions(Client):
    def __init__(self, name: str, run: Run, dbs: list[str]) -> None:
        super().__init__(name, run)
        self.dbs = dbs
        self.readers: dict[str, Link] = {}
        self.possible = {kind: {0} for kind in KINDS}
        self.past: dict[str, list[object]] = {kind: [] for kind in KINDS}

    def step(self) -> None:
        kind = self.r.choice(list(KINDS))
        self.write(kind)
        for node in self.r.sample(self.dbs, len(self.dbs)):
            self.read(self.r.choice([kind, kind, self.r.choice(list(KINDS))]), node)

    def write(self, kind: str) -> None:
        self.count += 1
        n, before = self.count, self.possible[kind]
        try:
            self.query(KINDS[kind][1].format(n=n).replace("@", self.name))
        except psycopg.Error as error:
            code = failure(error)["code"]
            self.past[kind].append([n, code])
            self.put("definition", what=kind, n=n, **failure(error))
            if code in ("lost", "08007") or kind in NOT_TRANSACTIONAL:
                before.add(n)
            if code == "25006":
                self.link.close()
            return
        self.past[kind].append([n, "ok"])
        self.put("definition", what=kind, n=n)
        self.possible[kind] = {n}
        if kind in DROPS and len(before) == 1:
            self.query(DROPS[kind].format(n=min(before)).replace("@", self.name))

    def read(self, kind: str, node: str) -> None:
        try:
            if node not in self.readers or self.readers[node].closed:
                self.readers[node] = psycopg.connect(self.run.dsn[node], autocommit=True, prepare_threshold=0)
            n = int(self.readers[node].execute(KINDS[kind][2].replace("@", self.name)).fetchall()[0][0] or 0)
        except psycopg.Error as error:
            if node in self.readers:
                self.put("error", sql=kind, **failure(error))
            return
        self.put("definition-read", what=kind, n=n, node=node)
        if n not in self.possible[kind]:
            self.put("answer", what=kind, node=node, got=n, possible=sorted(self.possible[kind]), past=self.past[kind][-4:])
        self.possible[kind] = {n} | {later for later in self.possible[kind] if later > n}
