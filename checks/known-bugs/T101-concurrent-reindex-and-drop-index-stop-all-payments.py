"""docs/sql.md: indexes are "also built and rebuilt CONCURRENTLY", and "No clause is ignored in silence". By PostgreSQL's manual, REINDEX
CONCURRENTLY takes no "locks that prevent concurrent inserts, updates, or deletes", and DROP INDEX CONCURRENTLY locks out no reads or writes.
Renaming an index, the step between a concurrent build and a concurrent drop, takes only SHARE UPDATE EXCLUSIVE there.

A report's transaction has read `payments`, and stays open. Each of the three then queues for ACCESS EXCLUSIVE behind it,
and every payment and every read of the table waits until the report ends. The control has ended the report before.
"""
from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> object:
    report, admin, payer, reader = (server.session() for _ in range(4))
    admin.must("""CREATE TABLE payments (id serial PRIMARY KEY, rider int); CREATE INDEX by_rider ON payments (rider);
                  INSERT INTO payments (rider) SELECT generate_series(1, 100)""")
    stopped = []
    for ddl in "REINDEX INDEX CONCURRENTLY by_rider", "ALTER INDEX by_rider RENAME TO former", "DROP INDEX CONCURRENTLY former":
        report.must("BEGIN; SELECT count(*) FROM payments" + "; COMMIT" * args.control)
        change = Background(admin, ddl, 2)
        clients = dict(INSERT=Background(payer, "INSERT INTO payments (rider) VALUES (7)", 4),
                       SELECT=Background(reader, "SELECT rider FROM payments WHERE id = 1", 4))
        stopped += [f"{name} behind {ddl}" for name, client in clients.items() if client.answer is None]
        report("COMMIT")
        assert change.wait() == "ok" and all(client.wait() for client in clients.values())
    return stopped


with Postgres() as postgres:
    assert not play(postgres), "PostgreSQL waits too"
with Cluster(**SMALL) as cluster:
    stopped = play(cluster)
verdict(stopped, f"waited until the report ended: {stopped}; on PostgreSQL none")
