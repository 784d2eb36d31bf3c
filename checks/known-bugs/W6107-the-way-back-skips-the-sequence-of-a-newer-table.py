"""Promised: opening the source as `--finish` has printed "moves each sequence that you have not set past the new values in the columns
that draw from it" (docs/replication.md).

Happens: the sequence of a table that both sides have gained since the move is neither moved nor listed.
Back on PostgreSQL, new rows get ids that are in use.

Control: the table is older than the move.
"""
import re

from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, source, start_import, until

REFUNDS = "CREATE TABLE refunds (id bigserial, day int, PRIMARY KEY (id, day))"

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE charges (id bigserial PRIMARY KEY)")
    if args.control:
        postgres.session().must(REFUNDS)
    must_import(cluster, postgres)
    printed = re.search("To undo that: (.*)", start_import(cluster, postgres, "--finish", "--way-back").communicate()[0])
    assert printed
    here, there = cluster.session(), postgres.session()
    there.must("SET default_transaction_read_only = off")
    if not args.control:
        for side in there, here:
            side.must(REFUNDS)
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    here.must("INSERT INTO refunds (day) SELECT 2 FROM generate_series(1, 100)")
    assert until(lambda: there.must("SELECT count(*) FROM refunds") == [(100,)], 30)
    there.must(printed[1])
    [(drawn,)] = postgres.session().must("INSERT INTO refunds (day) VALUES (3) RETURNING id")
verdict(drawn <= 100, f"the ids 1 to 100 are in use, and back on PostgreSQL the next refund got {drawn}")
