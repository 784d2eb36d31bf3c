"""Promised: pg_logical_slot_get_changes moves the slot once its statement has succeeded (docs/replication.md).

A portal gives its first row under a savepoint, which is then rolled back. It goes on to its end, and its block commits.
The slot has not moved, so every change comes again. The control releases the savepoint.
"""
from clients_rig import Bind, Execute, Parse, Sync, Wire
from rig import Cluster, args, verdict

GET = "SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table%'"
with Cluster(threads=2) as cluster:
    sql, wire = cluster.session(), Wire(cluster.dsn)
    sql.must("CREATE TABLE t (id int PRIMARY KEY)")
    sql.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    sql.must("INSERT INTO t SELECT generate_series(1, 5)")
    steps: list[str | bytes] = ["BEGIN", Parse(GET) + Bind(portal="p") + Sync, "SAVEPOINT a", Execute("p", 1) + Sync,
                                "RELEASE a" if args.control else "ROLLBACK TO a", Execute("p") + Sync, "COMMIT"]
    replies = [reply for step in steps for reply in wire(step)]
    assert "C COMMIT" in replies and sum(reply.startswith("D ") for reply in replies) == 5, replies
    again = len(sql.must(GET))
verdict(again, f"of 5 changes that were read and committed, {again} came again")
