"""Promised: `pg_dump` and `pg_dumpall` give dumps that restore (docs/develop/sql-support.md), and after `--return`
"Ledgerline's database stays readable" (docs/operate/migrate.md).

Happens: `pg_dump --create` and `pg_dumpall` store `ledgerline.closed_by` before the database's first table, so every later
statement of the restore fails with 25006. Without ON_ERROR_STOP psql ends with 0, and the database is empty.

Control: the dump is taken just before `--return`.
"""
import subprocess

from connectors_rig import Move, server
from rig import Cluster, args, until, verdict
from streams_rig import conninfo

with Cluster(replicas=0) as cluster, server() as postgres:
    move = Move(cluster, postgres)
    move.source().must("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1), (2)")
    move.must()
    move.finish_with_way_back()

    def dump() -> str:
        return subprocess.check_output([f"{postgres.bin}/pg_dump", "--create", "-d", conninfo(cluster.dsn, dbname="shop")], text=True)

    early = dump()
    move.must("--return")
    script = early if args.control else dump()
    assert until(lambda: cluster.session()("DROP DATABASE shop") == "ok", 10)
    restore = subprocess.run([f"{postgres.bin}/psql", "-Xq", "-d", cluster.dsn], input=script, capture_output=True, text=True)
    rows = move.ledgerline()("TABLE payments")
    verdict(rows != [(1,), (2,)], f"psql ended with {restore.returncode}, and the table answers {rows}. {restore.stderr[:110].splitlines()[:1]}")
