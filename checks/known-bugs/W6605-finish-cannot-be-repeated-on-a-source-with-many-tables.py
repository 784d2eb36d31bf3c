"""Promised: if `--finish` is interrupted it opens the source again, and can be repeated (docs/replication.md).

Happens: making the triggers takes one lock for each table, and dropping them two. With enough tables they stay, and every later
`--finish` closes the source for a minute and fails. PostgreSQL's defaults do that at 7,000 tables; smaller ones keep this case quick.

Control: the source has room for more locks.
"""
import signal

from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source, start_import, until

TABLES = 400
LIMITS = dict(max_locks_per_transaction=200 if args.control else 10, max_connections=20, shared_buffers="16MB")

with Cluster(replicas=0) as cluster, source(**LIMITS) as postgres:
    there = postgres.session()
    for number in range(TABLES):
        there.must(f"CREATE TABLE t{number} (id int); ALTER TABLE t{number} REPLICA IDENTITY FULL")
    must_import(cluster, postgres)
    first = start_import(cluster, postgres, "--finish")
    assert first.stdout and any(line.startswith("Stopping") for line in first.stdout)

    def is_guarded() -> bool:
        return postgres.session()("SELECT count(*) > 0 FROM pg_trigger") == [(True,)]

    until(is_guarded, 2)
    first.send_signal(signal.SIGINT)
    assert "takes writes again" in first.communicate()[0], "the interruption came too late"
    left = postgres.session().must("SELECT count(*) FROM pg_trigger")
    code, said = run_import(cluster, postgres, "--finish", seconds=200)
verdict(code != 0, f"{left} triggers stayed, and the next --finish said: {said[-150:]}")
