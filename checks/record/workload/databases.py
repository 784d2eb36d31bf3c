"""Creates the databases, publications and slots that the clients use."""

import re

import psycopg

from workload import sweeps
from workload.family import Family
from workload.schema import OWNERS, SCHEMA

STATEMENTS = [*re.split(r";\n(?! )", SCHEMA)[:-1], "ALTER TABLE crowd2 REPLICA IDENTITY USING INDEX crowd2_k_key"]


def execute(dsn: str, *statements: str) -> None:
    with psycopg.connect(dsn, autocommit=True) as link:
        for sql in statements:
            link.execute(sql)


def create(writer: str, without: list[str]) -> None:
    execute(writer, *STATEMENTS, "CREATE DATABASE family", "CREATE DATABASE sweeps")
    execute(f"{writer} dbname=sweeps", *sweeps.SCHEMA)
    execute(f"{writer} dbname=family", Family.SCHEMA)
    if "stream" not in without:
        execute(writer, "CREATE PUBLICATION everything FOR ALL TABLES", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    if "mirror" not in without:  # another database subscribes to the first
        wide = ["items", "parts", "bare"] + [f"own{o}" for o in range(OWNERS)]
        execute(
            writer,
            "CREATE DATABASE mirror",
            f"CREATE PUBLICATION mirror FOR TABLE accounts, pots, ledger, heads, tally, crowd1, crowd2, {', '.join(wide)}",
            "SELECT pg_create_logical_replication_slot('mirror', 'pgoutput')",
        )
        execute(
            f"{writer} dbname=mirror",
            *STATEMENTS,
            *(f"ALTER TABLE {t} ADD x numeric" for t in wide),
            f"CREATE SUBSCRIPTION mirror CONNECTION '{writer}' PUBLICATION mirror WITH (create_slot = false, copy_data = false)",
        )
