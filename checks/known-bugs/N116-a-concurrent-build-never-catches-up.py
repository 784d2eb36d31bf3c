"""docs/sql.md: indexes can be built CONCURRENTLY.

A build does not end while a table that is larger than the cache keeps gaining rows quickly. The control stops the inserts first.
"""
import threading

from rig import Cluster, args, verdict

INSERT = "INSERT INTO t (key, pad) SELECT md5(random()::text), repeat('x', 50) FROM generate_series(1, {})"

with Cluster(replicas=0, cache_mb=8) as cluster:
    sql, stop = cluster.session(), threading.Event()
    sql.must("CREATE TABLE t (id bigserial PRIMARY KEY, key text, pad text)")
    sql.must(INSERT.format(1_000_000))

    def insert() -> None:
        session = cluster.session()
        while not stop.wait(0.01):
            session(INSERT.format(200))

    for _ in range(0 if args.control else 4):
        threading.Thread(target=insert, daemon=True).start()
    sql.must("SET statement_timeout = '90s'")
    answer = sql("CREATE INDEX CONCURRENTLY ON t (key)")
    stop.set()
verdict(answer != "ok", f"within 90 s the build gave {answer}")
