"""docs/replication.md: with `--way-back`, PostgreSQL follows every later change.

A sequence that is no column's default stays as it was, so it hands out keys that are in use. The control inserts nothing on Ledgerline.
"""
from rig import Cluster, args, until, verdict
from streams_rig import conninfo, must_import, source

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE s")
    must_import(cluster, postgres)
    must_import(cluster, postgres, "--finish", "--way-back")
    here, there = cluster.session(), postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    if not args.control:
        here.must("INSERT INTO t VALUES (nextval('s'))")
    assert until(lambda: there.must("TABLE t") == here.must("TABLE t"), 30)
    answer = there("INSERT INTO t VALUES (nextval('s'))")
verdict(answer != "ok", f"back on PostgreSQL an insert gave {answer}")
