"""Promised: opening the source "moves each sequence that you have not set with `setval`" (docs/replication.md).

Happens: `setval(…, n, false)` and `ALTER SEQUENCE … RESTART` pass for no setting. The sequence is moved past a reserved row's id,
which uses it up, so every insert fails. Without such a row it skips the value that was set.

Control: the same position is set with `setval(…, n - 1)`.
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
    cluster.session().must("INSERT INTO accounts VALUES (DEFAULT), (DEFAULT), (2147483647)")
    assert until(lambda: there.must("SELECT count(*) FROM accounts") == [(4,)], 30)
    there.must(f"SELECT setval('accounts_id_seq', {'3' if args.control else '4, false'})")
    there.must(printed[1])
    answer = postgres.session()("INSERT INTO accounts DEFAULT VALUES RETURNING id")
verdict(answer != [(4,)], f"the sequence was set to give 4, and the next insert gave {answer}")
