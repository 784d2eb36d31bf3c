"""Promised: stock drivers, COPY, arrays, enums, domains and composite types work, with PostgreSQL 15's answer or 0A000.

A binary array or row names its elements' type by OID. PostgreSQL compares that only between built-in types. Ledgerline
always does, and gives 42804. So asyncpg cannot pass any array of a domain, and a binary COPY out of one database cannot be
read into another if it has an array of an enum, or a row with an enum field. The control sends text.
"""
import asyncio

import asyncpg
import psycopg

from rig import Cluster, Postgres, Server, args, verdict

SCHEMA = """CREATE TYPE currency AS ENUM ('EUR', 'USD'); CREATE TYPE amount AS (cents bigint, currency currency);
            CREATE DOMAIN cents AS bigint; CREATE TABLE fare (price amount); CREATE TABLE wallet (accepts currency[])"""
form = "text" if args.control else "binary"


async def pass_array(info: psycopg.ConnectionInfo) -> object:
    link = await asyncpg.connect(host=info.host, port=info.port, user=info.user, password=info.password, database=info.dbname)
    try:
        return await link.fetchval(*(("SELECT $1::text::cents[]::text", "{1,2}") if args.control else ("SELECT $1::cents[]::text", [1, 2])))
    except asyncpg.PostgresError as error:
        return error.sqlstate
    finally:
        await link.close()


def play(server: Server) -> dict[str, object]:
    source = server.session()
    source.must(SCHEMA + "; INSERT INTO fare VALUES ('(1250,EUR)'); INSERT INTO wallet VALUES ('{EUR,USD}')")
    source.must("CREATE DATABASE other")
    target, answers = server.session(dbname="other"), {"asyncpg": asyncio.run(pass_array(source.link.info))}
    target.must("CREATE TABLE earlier (n int); " + SCHEMA)
    for table in "fare", "wallet":
        with source.link.cursor().copy(f"COPY {table} TO STDOUT (FORMAT {form})") as out:
            data = b"".join(bytes(piece) for piece in out)
        try:
            with target.link.cursor().copy(f"COPY {table} FROM STDIN (FORMAT {form})") as into:
                into.write(data)
            answers[table] = target.must(f"SELECT {table}::text FROM {table}")[0][0]
        except psycopg.Error as error:
            answers[table] = error.sqlstate
    return answers


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(any(got[name] not in (expected[name], "0A000") for name in got), f"PostgreSQL {expected}, Ledgerline {got}")
