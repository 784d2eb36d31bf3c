"""Promised: PostgreSQL 15's answer or 0A000, and "No clause is ignored in silence" (docs/sql.md).

A client logs in with transaction_isolation=serializable, a slip for default_transaction_isolation. PostgreSQL refuses
the login. Ledgerline accepts it, and runs every transaction at READ COMMITTED. The control names the right setting.
"""
import psycopg

from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> object:
    server.session().must("SELECT 1")
    try:
        session = server.session(options=f"-c {'default_' * args.control}transaction_isolation=serializable")
    except psycopg.OperationalError:
        return "refused"
    return session.must("BEGIN; SHOW transaction_isolation")[0][0]


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got not in ("refused", "serializable"), f"PostgreSQL: {expected}; Ledgerline: {got}")
