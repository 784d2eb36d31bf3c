"""Promised (docs/sql.md): databases "work as in PostgreSQL, and so does pg_dumpall".

To drop a template, `pg_dump --clean --create` and `pg_dumpall --clean` first update `pg_database`, which is refused. So the
database stays, and the restore, which goes on after its errors, adds the rows of tables without a key a second time.
Control: the database is no template.
"""
import subprocess
from collections.abc import Sequence

from psycopg.conninfo import make_conninfo

from partitions_rig import compare
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    Session(dsn).must(f"CREATE DATABASE tenant IS_TEMPLATE {not args.control}")
    tenant = make_conninfo(dsn, dbname="tenant")
    sql = Session(tenant)
    sql.must("CREATE TABLE fees AS SELECT 30 AS cents")
    sql.link.close()
    dump = subprocess.run([f"{bin}/pg_dump", "--clean", "--create", tenant], capture_output=True, text=True, check=True).stdout
    said = subprocess.run([f"{bin}/psql", "-Xq", dsn], input=dump, capture_output=True, text=True).stderr
    return [said.splitlines()[:1], Session(tenant)("SELECT * FROM fees")]


compare(run)
