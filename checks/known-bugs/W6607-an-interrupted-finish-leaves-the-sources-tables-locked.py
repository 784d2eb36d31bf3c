"""Promised: "If `--finish` fails or is interrupted, it opens the source again" (docs/replication.md).

Happens: the statement that makes the triggers waits for a transaction that has outlasted the pause, and goes on waiting after the command
has ended. It keeps its locks on the other tables, so nobody can write to them although "the source takes writes again".

Control: that transaction ends before the write.
"""
import signal

from rig import Cluster, args, verdict
from streams_rig import must_import, source, start_import, until

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE charges (id int PRIMARY KEY); CREATE TABLE outbox (id int PRIMARY KEY)")
    must_import(cluster, postgres)
    relay = postgres.session(replication="database").link.pgconn
    relay.exec_(b"BEGIN; DELETE FROM outbox")
    finish = start_import(cluster, postgres, "--finish")
    assert finish.stdout and any(line.startswith("Stopping") for line in finish.stdout)
    until(lambda: postgres.session()("SELECT count(*) FROM pg_locks WHERE NOT granted") == [(1,)], 3)
    finish.send_signal(signal.SIGINT)
    said = finish.communicate()[0].strip()
    if args.control:
        relay.exec_(b"ROLLBACK")
    answer = postgres.session()("SET lock_timeout = '5s'; INSERT INTO charges VALUES (1)")
verdict("takes writes again" in said and answer != "ok", f"--finish said {said!r}, and an insert gave {answer}")
