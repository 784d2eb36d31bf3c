"""Promised: opening the source "moves each sequence that you have not set with `setval` past the new values in the columns that draw
from it" (docs/replication.md).

Happens: a migration on both sides adds a serial column, and numbers the rows that are there. That passes for an operator's setting,
so the sequence stays, and new charges get the numbers of those that Ledgerline took.

Control: the table is empty when it gets the column.
"""
import re

from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, source, start_import, until

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE charges (id int PRIMARY KEY)" + ("" if args.control else "; INSERT INTO charges VALUES (0)"))
    must_import(cluster, postgres)
    printed = re.search("To undo that: (.*)", start_import(cluster, postgres, "--finish", "--way-back").communicate()[0])
    assert printed
    here, there = cluster.session(), postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    for side in (there, here):
        side.must("ALTER TABLE charges ADD receipt bigserial")
    here.must("INSERT INTO charges SELECT generate_series(1, 100)")
    assert until(lambda: there.must("SELECT count(*) >= 100 FROM charges") == [(True,)], 30)
    there.must(printed[1])
    [(highest,)] = there.must("SELECT max(receipt) FROM charges")
    [(drawn,)] = postgres.session().must("INSERT INTO charges VALUES (101) RETURNING receipt")
verdict(drawn <= highest, f"the receipts 1 to {highest} are in use, and back on PostgreSQL the next charge got {drawn}")
