"""Expected: a dump of one table or schema of the source restores, as it did before the source was closed.

Happens: the dump has the table's trigger `ledgerline_closed` without its function, so a restore in one transaction brings nothing.

Control: the dump is made before `--finish`.
"""
import subprocess

from rig import Cluster, args, verdict
from streams_rig import must_import, source

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE charges (id int PRIMARY KEY); INSERT INTO charges VALUES (1)")
    postgres.session().must("CREATE DATABASE archive")
    must_import(cluster, postgres)
    if not args.control:
        must_import(cluster, postgres, "--finish")
    dump = postgres.call("pg_dump", postgres.dsn, "--table=charges").stdout
    restore = [f"{postgres.bin}/psql", "--single-transaction", "--set=ON_ERROR_STOP=1", f"{postgres.dsn} dbname=archive"]
    done = subprocess.run(restore, input=dump, capture_output=True, text=True)
verdict(done.returncode, f"the restore said {done.stderr.strip()!r}")
