"""crates/server/README.md says that one statement cannot hold up the others. A request that arrives just behind a crowd of
statements that do not yield waits while the watchdog takes each of them off its event loop, for some milliseconds each.
"""
from rig import *

CROWD = 600
ENDLESS = b"select count(*) from generate_series(1, 1000000) g where repeat('a', 100000) || g like '%' || repeat('a_', 3000) || 'b%'"

# The cluster inherits this, so the crowd leaves the other cores alone.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
with Cluster(replicas=0) as cluster:
    sql, [writer] = cluster.session(), cluster.nodes("writer")
    sql.must("create table t (n int); insert into t values (0)")

    def commit():
        started = time.monotonic()
        sql.must("update t set n = n + 1")
        return time.monotonic() - started

    crowd = [cluster.session().link.pgconn for _ in range(CROWD)]
    before = commit()
    for link in crowd:
        link.send_query(ENDLESS)
    first, second = commit(), commit()
    cluster.signal(writer)
verdict(first > 1 + 2 * max(before, second), f"a commit took {before:.2f} s before the crowd, {first:.2f} s just behind it, and the next {second:.2f} s")
