"""Promised: no role acts with rights that it was not given, and PostgreSQL 15 decides what a right allows (docs/security.md).

A database's owner is NOINHERIT, and yet it and its members have the rights of pg_database_owner without SET ROLE.
The control's owner is INHERIT.
"""
from rig import Answer, Cluster, Postgres, Server, args, verdict


def play(server: Server) -> Answer:
    admin = server.session()
    admin.must(f"CREATE ROLE keeper {'INHERIT' if args.control else 'NOINHERIT'}; CREATE USER clerk PASSWORD 'word' IN ROLE keeper")
    admin.must("CREATE DATABASE books OWNER keeper")
    server.session(dbname="books").must("CREATE TABLE pay AS SELECT 100 AS cents; GRANT SELECT ON pay TO pg_database_owner")
    return server.session(dbname="books", user="clerk", password="word")("SELECT cents FROM pay")


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got != expected, f"PostgreSQL {expected}, Ledgerline {got}")
