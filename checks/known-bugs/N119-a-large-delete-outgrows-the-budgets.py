"""docs/operate/sizing.md: a database node's memory is its cache and its clients' budget.

A large DELETE grows the writer by much more than the two together. The control deletes few rows.
"""
from rig import Cluster, args, verdict
from stress_rig import noise, watched

with Cluster(cache_mb=16, client_memory_mb=64, threads=2) as cluster:
    sql = cluster.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY, body bytea)")
    for first in range(0, 600_000, 5000):
        sql.must(f"INSERT INTO t SELECT g, {noise('g', 8)} FROM generate_series({first}, {first + 4999}) g")
    cluster.down()
    cluster.up()
    sql = cluster.session()
    seen = watched(cluster, lambda: sql.must(f"DELETE FROM t WHERE {'id < 100' if args.control else 'id % 4 = 0'}"), most_seconds=200)
verdict(seen.growth > 2 * 16 + 64, seen.text)
