"""Promised: `verify` finds every false constraint, and nothing else (promise 59). docs/operate/verify.md admits both cases below.

Happens: it passes a generated fee of 12.00 whose expression gives 12.34, in a column that was never retyped. And it reports a sound
row after the column's type has changed to `text`.

Control: the wrong fee is 13.00, and the new type is a wider `numeric`.
"""
from rig import Cluster, args, verdict

FUNCTION = "CREATE OR REPLACE FUNCTION fee(numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must(FUNCTION.format("ceil($1)" if args.control else "floor($1)"))
    sql.must("CREATE TABLE wrong (id int PRIMARY KEY, fare numeric, fee numeric(8, 2) GENERATED ALWAYS AS (fee(fare)) STORED)")
    sql.must("INSERT INTO wrong VALUES (1, 12.34)")
    sql.must(FUNCTION.format("$1"))
    sql.must("CREATE TABLE sound (id int PRIMARY KEY, fee numeric(8, 2) GENERATED ALWAYS AS (id / 3.0) STORED); INSERT INTO sound VALUES (1)")
    sql.must(f"ALTER TABLE sound ALTER fee TYPE {'numeric(12, 4)' if args.control else 'text'}")
    wrong, sound = (cluster.tool("verify", "--table", table).returncode for table in ("wrong", "sound"))
    verdict(wrong == 0 or sound != 0,
            f"verify exits with {wrong} for {sql('SELECT fee::text, fee(fare)::text FROM wrong')}, and with {sound} for the sound table")
