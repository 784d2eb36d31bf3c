"""Promised: "--way-back keeps every later change in a slot"; to return, "let the source catch up, and open it" (docs/replication.md).

Happens: PostgreSQL passes over the changes of a partition that both sides have gained since it subscribed. Its slot catches up,
the printed statement opens it, and those charges are missing. The guide asks for no REFRESH PUBLICATION.

Control: the subscription is refreshed.
"""
import re

from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, source, start_import, until

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("""CREATE TABLE charges (id int, month int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
        CREATE TABLE charges_1 PARTITION OF charges FOR VALUES IN (1)""")
    must_import(cluster, postgres)
    printed = re.search("To undo that: (.*)", start_import(cluster, postgres, "--finish", "--way-back").communicate()[0])
    assert printed
    here, there = cluster.session(), postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    for side in there, here:
        side.must("CREATE TABLE charges_2 PARTITION OF charges FOR VALUES IN (2)")
    if args.control:
        there.must("ALTER SUBSCRIPTION way_back REFRESH PUBLICATION WITH (copy_data = false)")
    here.must("INSERT INTO charges VALUES (1, 2); INSERT INTO charges VALUES (2, 1)")
    assert until(lambda: there.must("TABLE charges_1"), 30)
    opened, rows = there(printed[1]), postgres.session().must("TABLE charges")
verdict(opened == "ok" and len(rows) != 2, f"opening the source gave {opened}, and of two charges it has {rows}")
