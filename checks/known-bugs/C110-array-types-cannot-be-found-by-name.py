"""Promised: PostgreSQL 15's answer or 0A000 (docs/sql.md), and stock drivers work.

pg_type lists the array of an enum, a domain or a row type as _name, but that name finds nothing: to_regtype gives null,
and a cast 42704. So pgx's LoadType("_currency") fails. The control spells the type as currency[].
"""
from rig import Answer, Cluster, Postgres, Server, args, verdict

name = "currency[]" if args.control else "_currency"


def play(server: Server) -> list[Answer]:
    session = server.session()
    session.must("CREATE TYPE currency AS ENUM ('EUR', 'USD')")
    assert session.must("SELECT 1 FROM pg_type WHERE typname = '_currency'")
    return [session(sql) for sql in (f"SELECT to_regtype('{name}')::text", f"SELECT '{name}'::text::regtype::text", f"CREATE TABLE wallet (accepts {name})")]


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(any(ours not in (theirs, "0A000") for ours, theirs in zip(got, expected, strict=False)), f"PostgreSQL {expected}, Ledgerline {got}")
