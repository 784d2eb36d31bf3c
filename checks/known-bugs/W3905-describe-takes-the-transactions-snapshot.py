"""Promised: PostgreSQL 15's answer or 0A000 (docs/sql.md).

A REPEATABLE READ transaction describes a prepared statement, locks a table, and runs its first query. That misses a row
which was committed before the lock. The control sends no Describe.
"""
from clients_rig import Bind, Describe, Execute, Parse, Sync, Wire
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> str:
    other, client = server.session(), Wire(server.dsn)
    other.must("CREATE TABLE pay (cents int)")
    client(Parse("SELECT count(*) FROM pay", "total") + Sync)
    client("BEGIN ISOLATION LEVEL REPEATABLE READ")
    if not args.control:
        client(Describe("S", "total") + Sync)
    other.must("INSERT INTO pay VALUES (100)")
    client("LOCK pay IN SHARE MODE")
    return client(Bind("total") + Execute() + Sync)[1]


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got != expected, f"PostgreSQL {expected}, Ledgerline {got}")
