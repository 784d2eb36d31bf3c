"""Promised (docs/partitions.md): `pg_dump` works on partitioned tables, with their indexes and keys. PostgreSQL restores such a dump with `pg_restore -j`.

On Ledgerline the jobs deadlock (40P01), since DDL on a partition also locks its parent. pg_restore goes on, and the
restored database lacks keys or indexes.
Control: the same dump is restored by one job.
"""
import collections
import subprocess
import tempfile
from collections.abc import Sequence

from psycopg.conninfo import make_conninfo

from partitions_rig import compare
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    sql, answers = Session(dsn), []
    sql.must("CREATE TABLE bills (id int, month int, rider int, cents int, PRIMARY KEY (id, month)) PARTITION BY LIST (month)")
    for columns in ["rider", "cents", "rider, cents", "cents, id", "rider, id"]:
        sql.must(f"CREATE INDEX ON bills ({columns})")
    for month in range(12):
        sql.must(f"CREATE TABLE bills_{month} PARTITION OF bills FOR VALUES IN ({month}) PARTITION BY HASH (id)")
        for half in range(2):
            sql.must(f"CREATE TABLE bills_{month}_{half} PARTITION OF bills_{month} FOR VALUES WITH (MODULUS 2, REMAINDER {half})")
    sql.must("INSERT INTO bills SELECT n, n % 12, n % 1000, 5 FROM generate_series(1, 24000) n")
    with tempfile.NamedTemporaryFile() as dump:
        subprocess.run([f"{bin}/pg_dump", "-Fc", "-f", dump.name, dsn], check=True)
        for n in range(20):
            sql.must(f"CREATE DATABASE restored{n}")
            into = make_conninfo(dsn, dbname=f"restored{n}")
            done = subprocess.run([f"{bin}/pg_restore", "-j", "1" if args.control else "8", "-d", into, dump.name], capture_output=True, text=True)
            restored = Session(into)
            rows = restored.must("SELECT count(*) FROM bills")[0][0]
            indexes = restored.must("SELECT count(*) FROM pg_index WHERE indisvalid AND indrelid::regclass::text LIKE 'bills%'")[0][0]
            answers.append(f"exit {done.returncode}, {done.stderr.count('deadlock detected')} deadlocks, {rows} rows, {indexes} valid indexes")
    return sorted(collections.Counter(answers).items())


compare(run)
