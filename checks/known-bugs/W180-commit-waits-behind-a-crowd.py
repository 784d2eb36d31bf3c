"""crates/server/README.md says that one statement cannot hold up the others. A request that arrives in the middle of a crowd of
statements that do not yield waits while the watchdog takes each of them off its event loop, for some milliseconds each.
"""
import select
import signal
import time

from rig import *

CROWD = 600
ENDLESS = b"select count(*) from generate_series(1, 1000000) g where repeat('a', 100000) || g like '%' || repeat('a_', 3000) || 'b%'"

# The cluster inherits this, so the crowd leaves the other cores alone.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
with Cluster(replicas=0) as cluster:
    sql, [writer] = cluster.session(), cluster.members("writer")
    sql.must("create table t (n int); insert into t values (0)")

    def commit(ahead=(), behind=()):
        own = sql.link.pgconn
        for link in ahead:
            link.send_query(ENDLESS)
        started = time.monotonic()
        own.send_query(b"update t set n = n + 1")
        for link in behind:
            link.send_query(ENDLESS)
        while own.is_busy():
            select.select([own.socket], [], [])
            own.consume_input()
        assert own.get_result().command_tuples == 1 and not own.get_result()
        return time.monotonic() - started

    crowd = [cluster.session().link.pgconn for _ in range(CROWD)]
    before = commit()
    first, second = commit(crowd[:CROWD // 2], crowd[CROWD // 2:]), commit()
    cluster.signal(signal.SIGKILL, [writer])
verdict(first > 1 + 2 * max(before, second), f"a commit took {before:.2f} s before the crowd, {first:.2f} s in the middle of it, and the next {second:.2f} s")
