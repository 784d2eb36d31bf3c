"""docs/operations.md: a snapshot is ended only if it holds more disk than `snapshot_log_mb`.

A load into a new table makes it hold none, and the writer's own snapshots outlast one. A replica counts the load's log against its snapshots.
The control reads on the writer.
"""
import time

from rig import Cluster, args, verdict
from storage_rig import noise

with Cluster(snapshot_log_mb=32, cache_mb=16) as cluster:
    sql = cluster.session()
    sql.must("CREATE TABLE fares AS SELECT generate_series(1, 1000)")
    report = cluster.session(cluster.nodes("writer" if args.control else "replica")[0])
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM fares")
    sql.must(f"CREATE TABLE t AS SELECT {noise('g', 16)} FROM generate_series(1, 400000) g")
    for _ in range(10):
        time.sleep(1)
        if (answer := report("SELECT count(*) FROM fares")) != [(1000,)]:
            break
verdict(answer != [(1000,)], f"after the load the report got {answer}")
