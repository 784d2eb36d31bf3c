"""Promised: `--finish` stops "the source's writes for good" (docs/operate/migrate.md). The same page says to make each later
migration on both sides.

Happens, after `--finish --way-back` through an owner who may create no event trigger: a table that a migration adds has no trigger,
so a client that was left behind, and begins with `READ WRITE`, commits a row that Ledgerline never gets.

Control: `--finish` without `--way-back`.
It needs $PG18BIN.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster, server(18) as postgres:
    move = Move(cluster, postgres, managed=True)
    move.must()
    move.must("--finish", *["--way-back"] * (not args.control))
    migration = "CREATE TABLE refunds (id int PRIMARY KEY)"
    move.ledgerline().must(migration)
    move.source().must(f"BEGIN READ WRITE; {migration}; COMMIT")
    answer = move.source()("BEGIN READ WRITE; INSERT INTO refunds VALUES (1); COMMIT")
    verdict(answer == "ok", f"the moved source answers a write to the new table with {answer}")
