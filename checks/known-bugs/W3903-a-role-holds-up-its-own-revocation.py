"""Promised: PostgreSQL 15 decides what a right allows (docs/security.md).

A plain role leaves a change of its own settings open. No superuser can then take a membership or its login away, or
change its password, and it goes on using them. The control commits that change.
"""
from rig import Answer, Cluster, Postgres, Server, args, verdict


def play(server: Server) -> list[Answer]:
    admin = server.session()
    admin.must("CREATE ROLE payers; CREATE USER clerk PASSWORD 'old' IN ROLE payers; SET lock_timeout = '1s'")
    clerk = server.session(user="clerk", password="old")
    clerk.must("BEGIN; ALTER ROLE clerk SET work_mem = '8MB'" + "; COMMIT" * args.control)
    return [admin(sql) for sql in ("REVOKE payers FROM clerk", "ALTER ROLE clerk NOLOGIN", "ALTER ROLE clerk PASSWORD 'new'")]


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got != expected, f"PostgreSQL {expected}, Ledgerline {got}")
