"""docs/sql.md: "A statement gives an answer that PostgreSQL 15's manual allows". There CREATE INDEX CONCURRENTLY locks no row.

One client, the only one that locks or writes rows, takes a job FOR UPDATE NOWAIT, and the queue FOR UPDATE SKIP LOCKED. While an index is
built concurrently, the first fails with 55P03, and the second leaves jobs out. The control builds the indexes on another table.
"""
from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> tuple[object, ...]:
    worker, admin = server.session(), server.session()
    for table in "jobs", "other":
        admin.must(f"CREATE TABLE {table} (id int PRIMARY KEY, due int); INSERT INTO {table} SELECT g, g FROM generate_series(1, 3000) g")
    refused = skipped = 0
    for _ in range(20):
        build = Background(admin, f"CREATE INDEX CONCURRENTLY ON {'other' if args.control else 'jobs'} (due)", 0)
        while build.answer is None:
            refused += worker("SELECT id FROM jobs WHERE id = 7 FOR UPDATE NOWAIT") == "55P03"
            skipped += worker.must("SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED") != [(1,)]
        assert build.answer == "ok"
    return refused, skipped


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got != expected, f"in 20 builds, (NOWAIT refused, first job skipped) = {got}; PostgreSQL: {expected}")
