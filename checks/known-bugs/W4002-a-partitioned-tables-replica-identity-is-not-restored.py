"""Promised (docs/partitions.md): keys and `pg_dump` work on partitioned tables.

A dump sets the replica identity before it attaches the partitions' indexes, while the parent's is invalid. Ledgerline
refuses that, so `pg_restore --single-transaction` restores nothing.
Control: the identity is FULL.
"""
import subprocess
from collections.abc import Sequence

from psycopg.conninfo import make_conninfo

from partitions_rig import compare
from rig import Session, args


def run(dsn: str, bin: str) -> Sequence[object]:
    sql = Session(dsn)
    sql.must(f"""CREATE TABLE rides (id int NOT NULL UNIQUE) PARTITION BY RANGE (id);
                 CREATE TABLE early_rides PARTITION OF rides FOR VALUES FROM (0) TO (10);
                 ALTER TABLE rides REPLICA IDENTITY {"FULL" if args.control else "USING INDEX rides_id_key"};
                 INSERT INTO rides VALUES (1)""")
    sql.must("CREATE DATABASE restored")
    copy = make_conninfo(dsn, dbname="restored")
    dump = subprocess.run([f"{bin}/pg_dump", "-Fc", dsn], capture_output=True, check=True).stdout
    said = subprocess.run([f"{bin}/pg_restore", "--single-transaction", "-d", copy], input=dump, capture_output=True).stderr
    return [said.decode().splitlines()[:1], Session(copy)("SELECT * FROM rides")]


compare(run)
