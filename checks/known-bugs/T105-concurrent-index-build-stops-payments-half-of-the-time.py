"""docs/sql.md: indexes are "also built and rebuilt CONCURRENTLY". By PostgreSQL's manual that builds the index "without taking any
locks that prevent concurrent inserts, updates, or deletes on the table".

A batch has written one payment, and stays open. For as long as it does, CREATE INDEX CONCURRENTLY asks for the table's SHARE lock
for half of each second, and all new writers queue behind that. Payments with a lock_timeout of 200 ms fail with 55P03.
The control builds no index.
"""
import time

from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> tuple[int, int]:
    batch, admin, payer = (server.session() for _ in range(3))
    admin.must("CREATE TABLE payments (id bigserial PRIMARY KEY, rider int)")
    batch.must("BEGIN; INSERT INTO payments (rider) VALUES (1)")
    build = Background(admin, "SELECT" if args.control else "CREATE INDEX CONCURRENTLY ON payments (rider)", 2)
    payer.must("SET lock_timeout = '200ms'")
    answers, end = [], time.monotonic() + 10
    while time.monotonic() < end:
        answers.append(payer("INSERT INTO payments (rider) VALUES (2)"))
        time.sleep(0.05)
    batch.must("COMMIT")
    assert build.wait()
    return answers.count("55P03"), len(answers)


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got[0] > 0, f"{got[0]} of {got[1]} payments in 10 s got 55P03; PostgreSQL: {expected[0]} of {expected[1]}")
