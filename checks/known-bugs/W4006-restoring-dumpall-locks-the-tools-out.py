"""Promised (docs/sql.md): `pg_dumpall` works. The runbook says to load a dump into a new cluster.

The dump gives `ledgerline` the old cluster's password. The restore then stops at its first `\\connect`, before any table,
and the new cluster's `ledgerline psql` and `verify` can no longer log in.
Control: `--no-role-passwords`.
"""
import os
import subprocess

from psycopg.conninfo import conninfo_to_dict

from rig import Cluster, Json, Postgres, args, verdict

with Cluster() as old:
    old.session().must("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (7)")
    env: Json = os.environ | {"PGPASSWORD": conninfo_to_dict(old.dsn)["password"]}
    flags = ["--no-role-passwords"] if args.control else []
    dump = subprocess.run([f"{Postgres().bin}/pg_dumpall", "-w", *flags, "-d", old.dsn], env=env, capture_output=True, text=True, check=True).stdout

with Cluster() as new:
    psql = [args.binary, "psql", "--dir", new.dir, "--", "-XqwAt"]
    restore = subprocess.run(psql, input=dump, capture_output=True, text=True)
    read = subprocess.run(psql, input="SELECT * FROM payments", capture_output=True, text=True)
    codes = f"the restore exited with {restore.returncode}, and verify with {new.call('verify').returncode}"
    verdict(read.stdout.strip() != "7", f"{codes}; {(read.stdout + read.stderr).strip()}")
