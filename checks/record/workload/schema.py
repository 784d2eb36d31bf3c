"""The tables that the clients write, and the queries that read them back."""

import hashlib
from collections.abc import Callable
from typing import Any

import psycopg

Link = psycopg.Connection[tuple[Any, ...]]
Rows = list[tuple[Any, ...]]
Query = Callable[[str], Rows]

ACCOUNTS, OPENING, POT, OWNERS = 24, 1000, 60, 8
SHARED = ["items", "parts", "heap", "bare"]
COLS = "k, o, u, v, c, pad"
BODY = "k bigint NOT NULL, o int NOT NULL, u bigint NOT NULL, v int NOT NULL, c bigint NOT NULL, pad text NOT NULL"
HASH = "('x' || substr(md5(k || ':' || u || ':' || v || ':' || c || ':' || pad), 1, 7))::bit(28)::int"
SUMS = f"count(*), coalesce(sum({HASH}), 0), coalesce(sum(k), 0)::bigint"
# Conditions that every row meets, each through another index.
PATHS = ["true", "true", "u >= 0", "v >= 0", "k >= 0", "v IN (SELECT generate_series(0, 999))", "ARRAY[v % 7] && ARRAY[0,1,2,3,4,5,6]"]
# A semicolon before a line that is not indented ends a statement.
SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0), version int NOT NULL, last bigint NOT NULL);
INSERT INTO accounts SELECT g, {OPENING}, 0, 0 FROM generate_series(0, {ACCOUNTS - 1}) g;
CREATE TABLE pots (id int PRIMARY KEY, level int NOT NULL CHECK (level BETWEEN 0 AND {POT}), n bigint NOT NULL);
ALTER TABLE pots ALTER level SET (commutative = true), ALTER n SET (commutative = true);
INSERT INTO pots VALUES (0, {POT // 2}, 0), (1, {POT // 2}, 0);
CREATE SEQUENCE tickets;
CREATE TABLE ledger (id bigint PRIMARY KEY, src int REFERENCES accounts, dst int, amount int, sv int, dv int, fee int,
  ticket bigint DEFAULT nextval('tickets')) PARTITION BY HASH (id);
CREATE TABLE ledger_0 PARTITION OF ledger FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE FUNCTION pay(t bigint, a int, b int, x int, f int, tell bool) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE s accounts%ROWTYPE; d accounts%ROWTYPE; q bigint; BEGIN
  UPDATE accounts SET balance = balance - x, version = version + 1, last = t WHERE id = a RETURNING * INTO STRICT s;
  UPDATE accounts SET balance = balance + x, version = version + 1, last = t WHERE id = b RETURNING * INTO STRICT d;
  UPDATE pots SET level = level + f, n = n + 1 WHERE id = a % 2;
  INSERT INTO ledger VALUES (t, a, b, x, s.version, d.version, f) RETURNING ticket INTO q;
  IF tell THEN PERFORM pg_notify('paid', t::text); END IF;
  RETURN ARRAY[s.version, s.balance, d.version, d.balance, q]; END $$;
CREATE FUNCTION pay_simply(t bigint, a int, b int, x int, f int) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE sv int; sb bigint; dv int; db bigint; q bigint; BEGIN
  UPDATE accounts SET balance = balance - x, version = version + 1, last = t WHERE id = a RETURNING version, balance INTO sv, sb;
  UPDATE accounts SET balance = balance + x, version = version + 1, last = t WHERE id = b RETURNING version, balance INTO dv, db;
  UPDATE pots SET level = level + f, n = n + 1 WHERE id = a % 2;
  INSERT INTO ledger VALUES (t, a, b, x, sv, dv, f) RETURNING ticket INTO q;
  RETURN ARRAY[sv, sb, dv, db, q]; END $$;
CREATE PROCEDURE pay_call(t bigint, a int, b int, x int, f int, tell bool) LANGUAGE plpgsql AS $$ BEGIN
  PERFORM pay(-t, a, b, x, f, true); ROLLBACK; PERFORM pay(t, a, b, x, f, tell); END $$;
CREATE TABLE turns (id bigint PRIMARY KEY, grp int NOT NULL, tags int[] NOT NULL, n int NOT NULL);
CREATE INDEX ON turns (grp);
CREATE INDEX ON turns USING gin (tags);
CREATE TABLE heads (o int PRIMARY KEY, version int NOT NULL, last bigint NOT NULL);
INSERT INTO heads SELECT g, 0, 0 FROM generate_series(0, {OWNERS - 1}) g;
CREATE TABLE items ({BODY}, PRIMARY KEY (k));
CREATE UNIQUE INDEX items_u ON items (u);
CREATE INDEX items_v ON items (v);
CREATE INDEX items_g ON items USING gin ((ARRAY[v % 7]));
CREATE TABLE parts ({BODY}, PRIMARY KEY (k, v)) PARTITION BY RANGE (v);
CREATE TABLE parts_a PARTITION OF parts FOR VALUES FROM (0) TO (300);
CREATE TABLE parts_b PARTITION OF parts FOR VALUES FROM (300) TO (700) PARTITION BY HASH (k);
CREATE TABLE parts_b0 PARTITION OF parts_b FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE parts_b1 PARTITION OF parts_b FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE parts_c PARTITION OF parts DEFAULT;
CREATE INDEX parts_u ON parts (u);
CREATE TABLE heap ({BODY});
CREATE INDEX heap_k ON heap (k);
ALTER TABLE heap REPLICA IDENTITY FULL;
CREATE TABLE bare ({BODY}, PRIMARY KEY (k));
CREATE TABLE tally (id bigint PRIMARY KEY, added bigint NOT NULL);
CREATE TABLE crowd1 (k int PRIMARY KEY, n bigint NOT NULL, c bigint NOT NULL DEFAULT 0, pad text);
CREATE TABLE crowd2 (k int NOT NULL UNIQUE, n bigint NOT NULL, c bigint NOT NULL DEFAULT 0, pad text);
CREATE INDEX ON crowd2 (n);
ALTER TABLE crowd1 ALTER c SET (commutative = true);
ALTER TABLE crowd2 ALTER c SET (commutative = true);
ALTER TABLE items ALTER c SET (commutative = true);
ALTER TABLE bare ALTER c SET (commutative = true);
""" + "".join(f"CREATE TABLE own{o} ({BODY}, PRIMARY KEY (k));\n" for o in range(OWNERS))
# Both numbers must be 0: what the rows hold beyond the tally, and the keys that are there twice.
CROWD = """SELECT (SELECT coalesce(sum(n + c), 0) FROM crowd1) + (SELECT coalesce(sum(n + c), 0) FROM crowd2) - (SELECT coalesce(sum(added), 0) FROM tally),
 (SELECT count(*) - count(DISTINCT k + 0) FROM crowd2)"""
# The version of every account and owner, which places a snapshot in the history.
VECTOR = """SELECT (SELECT json_agg(json_build_array(version, last, balance) ORDER BY id) FROM accounts),
 (SELECT json_agg(json_build_array(version, last) ORDER BY o) FROM heads),
 (SELECT json_agg(json_build_array(level, n) ORDER BY id) FROM pots), pg_current_snapshot()::text"""


def table_sums(query: Query, table: str, path: str = "true") -> dict[int, list[int]]:
    return {row[0]: list(row[1:]) for row in query(f"SELECT o, {SUMS} FROM {table} WHERE {path} GROUP BY o")}


def row_hash(*values: object) -> int:
    """What HASH gives for k, u, v, c and pad."""
    return int(hashlib.md5(":".join(map(str, values)).encode()).hexdigest()[:7], 16)


def fetch(link: Link, sql: str) -> Rows:
    return link.execute(sql).fetchall()
