"""Promised: "stop_lsn holds back every transaction from that position on" (docs/replication.md).

Happens: a table that still has to be copied is copied from a later snapshot, with the transactions past stop_lsn. The subscription
then reports that it "has reached its stop_lsn".

Control: the table is copied before stop_lsn is set.
"""
from rig import Cluster, args, verdict
from streams_rig import is_copied, last_error, source, until

with Cluster() as cluster, source() as postgres:
    here, there = cluster.session(), postgres.session()
    for side in here, there:
        side.must("CREATE TABLE charges (note text PRIMARY KEY)")
    there.must("CREATE PUBLICATION p FOR ALL TABLES")
    here.must(f"CREATE SUBSCRIPTION s CONNECTION '{postgres.dsn}' PUBLICATION p WITH (enabled = {args.control})")
    assert not args.control or until(lambda: is_copied(here))
    here.must("ALTER SUBSCRIPTION s DISABLE")
    there.must("INSERT INTO charges VALUES ('before')")
    [(stop,)] = there.must("SELECT pg_current_wal_lsn()")
    there.must("INSERT INTO charges VALUES ('past the stop')")
    here.must(f"ALTER SUBSCRIPTION s SET (stop_lsn = '{stop}')")
    here.must("ALTER SUBSCRIPTION s ENABLE")
    error, rows = until(lambda: last_error(here)), here.must("TABLE charges")
    verdict(("past the stop",) in rows, f"the table has {rows}; last_error {str(error)[:70]}")
