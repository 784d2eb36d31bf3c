"""docs/sql-differences.md: ADD VALUE waits as CONCURRENTLY does, "and nobody waits behind it".

A batch has made a temporary table with an enum column. ADD VALUE locks the payments, and only then waits for the batch. Every payment waits,
and the batch fails with 40P01 when it copies its rows over. In PostgreSQL nobody waits. The control's temporary table has a text column.
"""
from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> tuple[object, ...]:
    batch, admin, payer = server.session(), server.session(), server.session()
    admin.must("CREATE TYPE status AS ENUM ('paid'); CREATE TABLE payments (state status)")
    batch.must(f"BEGIN; CREATE TEMP TABLE staged (state {'text' if args.control else 'status'}); INSERT INTO staged VALUES ('paid')")
    alter = Background(admin, "ALTER TYPE status ADD VALUE 'refunded'")
    paid = Background(payer, "INSERT INTO payments VALUES ('paid')", 4).answer
    copied = batch("INSERT INTO payments SELECT state::status FROM staged")
    batch.must("COMMIT")
    return paid or "waits", copied, alter.wait()


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got != expected, f"(a payment after 4 s, the batch, ADD VALUE) got {got}; PostgreSQL: {expected}")
