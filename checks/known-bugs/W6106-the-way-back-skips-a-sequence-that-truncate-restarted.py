"""Promised: opening the source as `--finish` has printed "moves each sequence that you have not set past the new values in the columns
that draw from it" (docs/replication.md).

Happens: a TRUNCATE … RESTART IDENTITY on Ledgerline restarts the source's sequence too. That passes for an operator's setting,
so back on PostgreSQL new rows get the ids of those that the table was refilled with.

Control: the TRUNCATE continues the identity.
"""
import re

from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, source, start_import, until

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE payouts (id bigserial, day int, PRIMARY KEY (id, day)); INSERT INTO payouts (day) VALUES (1)")
    must_import(cluster, postgres)
    printed = re.search("To undo that: (.*)", start_import(cluster, postgres, "--finish", "--way-back").communicate()[0])
    assert printed
    here, there = cluster.session(), postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    here.must(f"TRUNCATE payouts {'CONTINUE' if args.control else 'RESTART'} IDENTITY")
    here.must("INSERT INTO payouts (day) SELECT 2 FROM generate_series(1, 100)")
    assert until(lambda: there.must("SELECT count(*) FROM payouts") == [(100,)], 30)
    there.must(printed[1])
    [(last,)] = there.must("SELECT max(id) FROM payouts")
    [(drawn,)] = postgres.session().must("INSERT INTO payouts (day) VALUES (3) RETURNING id")
verdict(drawn <= last, f"the ids up to {last} are in use, and back on PostgreSQL the next row got {drawn}")
