"""Promised: PostgreSQL 15's answer or 0A000. "XX000 is a bug of ours" (docs/sql-limits.md).

A portal is bound to EXECUTE or SHOW, and not yet run. MOVE on it, which asyncpg's cursor.forward() sends, gives XX000.
The control runs the portal for one row first.
"""
from clients_rig import Bind, Execute, Parse, Sync, Wire
from rig import Cluster, Postgres, args, verdict


def play(dsn: str) -> list[str]:
    client, answers = Wire(dsn), []
    client("PREPARE rides AS SELECT generate_series(1, 5)")
    for sql in "EXECUTE rides", "SHOW ALL":
        client("BEGIN")
        client(Parse(sql) + Bind(portal="p") + Execute("p", 1) * args.control + Sync)
        answers.append(client("MOVE 2 p")[0])
        client("ROLLBACK")
    client.close()
    return answers


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres.dsn), play(cluster.dsn)
verdict(any(ours not in (theirs, "E 0A000") for ours, theirs in zip(got, expected, strict=False)), f"PostgreSQL {expected}, Ledgerline {got}")
