"""Promised: opening the source as `--finish` has printed "moves each sequence that you have not set past the new values in the columns
that draw from it" (docs/replication.md).

Happens: PostgreSQL's recovery, like a standby's promotion, puts a sequence up to 32 ahead. That passes for an operator's setting,
so the sequence stays there, and new charges get the ids of those that Ledgerline took.

Control: the source is restarted in order.
"""
import re

from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, source, start_import, until

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE charges (id bigserial, day int, PRIMARY KEY (id, day)); INSERT INTO charges (day) VALUES (1)")
    must_import(cluster, postgres)
    printed = re.search("To undo that: (.*)", start_import(cluster, postgres, "--finish", "--way-back").communicate()[0])
    assert printed
    here, there = cluster.session(), postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    postgres.call("pg_ctl", "restart", "--wait", f"--mode={'fast' if args.control else 'immediate'}", "-D", postgres.dir, "-l", f"{postgres.dir}/log")
    here.must("INSERT INTO charges (day) SELECT 2 FROM generate_series(1, 100)")
    there = postgres.session()
    assert until(lambda: there.must("SELECT count(*) FROM charges") == [(101,)], 30)
    there.must(printed[1])
    [(drawn,)] = postgres.session().must("INSERT INTO charges (day) VALUES (3) RETURNING id")
verdict(drawn <= 101, f"the ids 1 to 101 are in use, and back on PostgreSQL the next charge got {drawn}")
