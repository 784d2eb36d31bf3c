"""docs/partitions.md: "Tables are partitioned as in PostgreSQL 15", and pg_dump works on them.

ALTER TABLE ... SET (fillfactor) is accepted on a partitioned table, where PostgreSQL answers 22023. The dump then has the option in its
CREATE TABLE, and does not restore. In the control the option is set on the partition.
"""

import subprocess

from ledger_rig import SMALL
from rig import Cluster, Postgres, args, verdict

with Postgres() as postgres, Cluster(**SMALL) as cluster:
    sql = cluster.session()
    sql.must("""
        CREATE TABLE entries (month int) PARTITION BY LIST (month);
        CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1)""")
    altered = sql(f"ALTER TABLE {'entries_1' if args.control else 'entries'} SET (fillfactor = 50)")
    dump = subprocess.check_output([f"{postgres.bin}/pg_dump", "--no-owner", "--no-acl", cluster.dsn], text=True)
    sql.must("DROP TABLE entries")
    errors = {}
    for name, dsn in (("Ledgerline", cluster.dsn), ("PostgreSQL", postgres.dsn)):
        command = [f"{postgres.bin}/psql", "-Xq", "-vON_ERROR_STOP=1", dsn]
        restored = subprocess.run(command, input=dump, text=True, capture_output=True, check=False)
        if restored.returncode:
            errors[name] = restored.stderr.strip()[:70]
verdict(bool(errors), f"ALTER TABLE: {altered}; restores that failed: {errors}")
