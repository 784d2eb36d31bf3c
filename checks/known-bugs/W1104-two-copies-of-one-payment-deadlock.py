"""docs/sql.md: a statement gives "an answer that PostgreSQL 15's manual allows". docs/sql-differences.md lists no such deadlock.

A table has a primary key and a unique key. A payment's first attempt is open, and two copies wait for it: a plain INSERT, and one with
ON CONFLICT DO NOTHING. The first attempt rolls back. In PostgreSQL one copy is stored, and the other is a duplicate. Here these two
statements of one row each deadlock. In the control both copies are plain.
"""

from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, args, verdict

INSERT = "INSERT INTO payments VALUES (7, 'receipt')"


def play(server: Cluster | Postgres) -> list[object]:
    first, watcher = server.session(), server.session()
    first.must("CREATE TABLE payments (id int PRIMARY KEY, receipt text UNIQUE)")
    first.must("BEGIN; INSERT INTO payments VALUES (7, NULL)")
    copies = []
    for sql in (INSERT, INSERT + " ON CONFLICT DO NOTHING" * (not args.control)):
        copies.append(Background(server.session(), sql, 0))
        while len(watcher.must("SELECT pid FROM pg_locks WHERE NOT granted")) < len(copies):
            assert copies[-1].wait(0.05) is None
    first.must("ROLLBACK")
    return [copy.wait() for copy in copies]


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict("40P01" in got, f"the copies got {got}; PostgreSQL: {expected}")
