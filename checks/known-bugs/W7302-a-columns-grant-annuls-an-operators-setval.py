"""Promised: a value is taken for a reserved one if it "lies beyond where you have set" its sequence (docs/replication.md).

Happens: a grant on the column passes for a migration, so the operator's later `setval` counts for nothing. The opening moves the sequence
to a reserved id, which uses it up, and every insert fails.

Control: the grant is on the table.
"""
import re

from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, source, start_import, until

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE accounts (id serial PRIMARY KEY); INSERT INTO accounts DEFAULT VALUES")
    must_import(cluster, postgres)
    printed = re.search("To undo that: (.*)", start_import(cluster, postgres, "--finish", "--way-back").communicate()[0])
    assert printed
    there = postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    there.must(f"GRANT SELECT {'' if args.control else '(id)'} ON accounts TO PUBLIC")
    cluster.session().must("INSERT INTO accounts VALUES (DEFAULT), (DEFAULT), (2147483647)")
    assert until(lambda: there.must("SELECT count(*) FROM accounts") == [(4,)], 30)
    there.must("SELECT setval('accounts_id_seq', 3)")
    there.must(printed[1])
    answer = postgres.session()("INSERT INTO accounts DEFAULT VALUES RETURNING id")
verdict(answer != [(4,)], f"the sequence was set to give 4, and the next insert gave {answer}")
