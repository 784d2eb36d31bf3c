"""Promised: `--finish` closes the source to all but superusers, ends its sessions, and then has every commit (docs/replication.md).

Happens: a session with `replication=database`, which can run any SQL, is left open and writable, though its role is no superuser.
What it commits after the move never reaches Ledgerline.

Control: the same role has an ordinary session, which is ended.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE ROLE relay LOGIN REPLICATION; CREATE TABLE sent (id int PRIMARY KEY); GRANT INSERT ON sent TO relay")
    relay = postgres.session(user="relay", replication="off" if args.control else "database")
    relay.must("INSERT INTO sent VALUES (1)")
    must_import(cluster, postgres)
    code, said = run_import(cluster, postgres, "--finish")
    answer = relay("INSERT INTO sent VALUES (2)")
    rows = cluster.session().must("TABLE sent")
verdict(code == 0 and answer == "ok", f"after the move the source answered {answer} to row 2, and Ledgerline has {rows}")
