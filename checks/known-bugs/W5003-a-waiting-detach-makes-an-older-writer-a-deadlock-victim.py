"""docs/sql-differences.md: DETACH … CONCURRENTLY "waits only for older transactions on the table, and nobody waits behind it".

A loader has inserted a row, and a concurrent detach of another partition waits for it. The loader then adds the partition that its next row
needs, waits behind the detach, and fails with 40P01. In PostgreSQL both succeed. The control's loader makes a plain table.
"""
from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> tuple[object, ...]:
    loader, admin = server.session(), server.session()
    admin.must("CREATE TABLE events (day int) PARTITION BY LIST (day)")
    for day in 1, 2:
        admin.must(f"CREATE TABLE events_{day} PARTITION OF events FOR VALUES IN ({day})")
    loader.must("BEGIN; INSERT INTO events VALUES (2)")
    detach = Background(admin, "ALTER TABLE events DETACH PARTITION events_1 CONCURRENTLY")
    made = loader("CREATE TABLE events_3 " + ("(day int)" if args.control else "PARTITION OF events FOR VALUES IN (3)"))
    loader.must("COMMIT")
    return made, detach.wait()


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got != expected, f"(the loader, the detach) got {got}; PostgreSQL: {expected}")
