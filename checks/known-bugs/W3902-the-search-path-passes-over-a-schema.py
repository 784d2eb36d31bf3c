"""Promised: PostgreSQL 15's answer or 0A000 (docs/sql.md).

A schema in the search path is passed over if its name is written with over 63 bytes, or a newline or a tab follows it.
A tenant's insert then goes to the table of that name in public. The control has short names and spaces.
"""
from rig import Answer, Cluster, Postgres, Server, args, verdict

LONG = "tenant_" + "0123456789abcdef" * (1 if args.control else 4)
PATHS = {LONG: f"{LONG}, public", "acme": "acme , public" if args.control else "acme\n, public"}


def play(server: Server) -> Answer:
    session = server.session()
    session.must("CREATE TABLE public.pay (cents int)")
    for cents, (schema, path) in enumerate(PATHS.items(), 1):
        session.must(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.pay (cents int)")
        session.must("SELECT set_config('search_path', %s, false)", [path])
        session.must("INSERT INTO pay VALUES (%s)", [cents])
    return session("SELECT cents FROM public.pay ORDER BY 1")


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got != expected, f"rows in public.pay: PostgreSQL {expected}, Ledgerline {got}")
