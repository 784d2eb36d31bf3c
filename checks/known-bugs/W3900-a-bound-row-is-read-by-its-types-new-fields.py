"""Promised: PostgreSQL 15's answer, or an error (docs/sql.md).

A prepared insert takes a row of its table's type, or an array of them. It waits for a migration that drops a column,
and then stores the amounts in the wrong columns. The control commits a migration that changes no column.
"""
from clients_rig import Bind, Execute, Parse, Sync, Wire
from rig import Answer, Cluster, Postgres, Server, args, until, verdict

CASES = {"id, debit, credit FROM unnest($1::pay[])": ('{"(1,0,100,7)"}', "DROP legacy, ADD fee int"),
         "1, ($1::pay).debit, ($1::pay).credit": ("(1,0,100,7)", "DROP legacy")}


def play(server: Server, query: str) -> tuple[str, Answer]:
    row, change = CASES[query]
    admin, client = server.session(), Wire(server.dsn)
    admin.must("DROP TABLE IF EXISTS pay; CREATE TABLE pay (id int PRIMARY KEY, legacy int, debit int, credit int)")
    client(Parse(f"INSERT INTO pay (id, debit, credit) SELECT {query}", "load") + Sync)
    admin.must("BEGIN; " + ("LOCK pay" if args.control else f"ALTER TABLE pay {change}"))
    client.send(Bind("load", params=[row]) + Execute() + Sync)
    assert until(lambda: admin.must("SELECT 1 FROM pg_locks WHERE NOT granted"), 10)
    admin.must("COMMIT")
    return client(b"")[-2], admin("SELECT debit, credit FROM pay")


with Postgres() as postgres, Cluster() as cluster:
    expected, got = [play(postgres, query) for query in CASES], [play(cluster, query) for query in CASES]
broken = any(ours not in (theirs, ("E 40001", []), ("E 0A000", [])) for ours, theirs in zip(got, expected, strict=True))
verdict(broken, f"PostgreSQL {expected}, Ledgerline {got}")
