"""Promised (39, 113, 209, migrate.md): a replica takes over when the writer is paused or cut off, and `import --return` either opens the source or,
if it fails, lets Ledgerline take writes again.

The writer freezes during the call's pause. A replica takes over within seconds, but the call's session has no deadline, and waits for the frozen node
without a word. Unlike `--finish`, it has no limit on its pause, so both sides refuse every write until somebody interrupts the command.

In the control the writer is killed at the same moment.
"""
import signal
import subprocess
import time

from connectors_rig import Move, last, server
from rig import Cluster, Session, args, verdict

SECONDS = 150

with Cluster() as cluster, server(wal_receiver_timeout="5s") as postgres:
    move = Move(cluster, postgres)
    move.source().must("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments SELECT generate_series(1, 200000)")
    move.must()
    cluster.dsn += "&connect_timeout=2"
    move.finish_with_way_back()
    [writer], [replica], watcher = cluster.members("writer"), cluster.members("replica"), cluster.session()
    call = move.start("--return")
    deadline = time.monotonic() + 30
    while not watcher.must("SELECT 1 FROM pg_db_role_setting WHERE setconfig::text LIKE '%closed_by%'"):
        assert time.monotonic() < deadline, "the call did not close Ledgerline"
    cluster.signal(signal.SIGKILL if args.control else signal.SIGSTOP, [writer])
    try:
        try:
            said, has_ended = call.communicate(timeout=SECONDS)[0], True
        except subprocess.TimeoutExpired:
            call.kill()
            said, has_ended = call.communicate()[0], False
        writers = cluster.live_writers()
        here = Session(replica["dsn"], dbname="shop")("INSERT INTO payments VALUES (0)")
        there = move.source()("INSERT INTO payments VALUES (0)")
    finally:
        if not args.control:
            cluster.signal(signal.SIGCONT, [writer])
    assert writers == [replica["name"]], writers
    verdict("ok" not in (here, there), f"within {SECONDS} s the call ended: {has_ended}. A write on the new writer: {here}. On the source: {there}. "
            f"The call's last words: {last(said, 1)}")
