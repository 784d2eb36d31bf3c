"""Promised: `--finish` stops if a column, a type, a view or a routine was changed on the source alone (docs/replication.md).

Happens: it passes a replaced aggregate, a new default of a view's column, and a domain that was made again with another scale.
After the move, each gives or stores another amount.

Control: the source changes nothing.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, source, start_import

with Cluster(replicas=0) as cluster, source() as postgres:
    there = postgres.session()
    there.must("""CREATE DOMAIN amount AS numeric(12, 2); CREATE TABLE charges (id int PRIMARY KEY, fee int);
        CREATE VIEW new_charges AS TABLE charges; CREATE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int, INITCOND = '0')""")
    must_import(cluster, postgres)
    if not args.control:
        there.must("""CREATE OR REPLACE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int, INITCOND = '100');
            ALTER VIEW new_charges ALTER fee SET DEFAULT 30; DROP DOMAIN amount; CREATE DOMAIN amount AS numeric(12, 4)""")
    ask = "INSERT INTO new_charges (id) VALUES (1) RETURNING (SELECT total(1)), fee, 1.2345::amount::text"
    theirs = there.must(ask)
    there.must("DELETE FROM charges")
    finishing = start_import(cluster, postgres, "--finish")
    said, code = " ".join(finishing.communicate()[0].split()), finishing.returncode
    ours = cluster.session()(ask)
    # A refusal must name all three.
    is_missed = code == 0 or not all(name in said for name in ("total", "new_charges", "amount"))
verdict(is_missed and ours != theirs, f"the total, the fee and the amount were {theirs}, and are {ours}; --finish gave {code}: {said}")
