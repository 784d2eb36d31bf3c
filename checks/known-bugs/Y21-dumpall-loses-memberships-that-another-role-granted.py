"""docs/sql.md: databases "work as in PostgreSQL, and so does pg_dumpall".

A membership that any role but the restoring one has granted is dumped with GRANTED BY, which Ledgerline refuses. So a
restore of Ledgerline's own dump lacks it, and a restrictive policy on the group no longer binds the member.
Control: the superuser makes the grant.
"""
import os
import subprocess

import psycopg

from rig import Cluster, Json, Postgres, Rows, args, verdict
from rights_rig import login, make_roles

programs = Postgres().bin
def rows(cluster: Cluster) -> Rows:
    return login(cluster, "clerk").must("SELECT id FROM t ORDER BY 1")

with Cluster() as cluster:
    admin = cluster.session()
    make_roles(admin, "manager", "clerk")
    admin.must("""ALTER ROLE manager CREATEROLE; CREATE ROLE contractors;
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); GRANT SELECT ON t TO clerk;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY every ON t USING (true);
        CREATE POLICY few ON t AS RESTRICTIVE TO contractors USING (id = 1)""")
    (admin if args.control else login(cluster, "manager")).must("GRANT contractors TO clerk")
    before = rows(cluster)
    env: Json = os.environ | {"PGPASSWORD": psycopg.conninfo.conninfo_to_dict(cluster.dsn)["password"]}
    dump = subprocess.run([f"{programs}/pg_dumpall", "-w", "-d", cluster.dsn], env=env, capture_output=True, text=True, check=True).stdout

with Cluster() as cluster:
    # The new cluster's superuser keeps its own password.
    dump = "".join(line for line in dump.splitlines(True) if not line.startswith("ALTER ROLE ledgerline WITH"))
    errors = subprocess.run([f"{programs}/psql", "-Xqw", cluster.dsn], input=dump, capture_output=True, text=True).stderr
    after = rows(cluster)
    verdict(after != before, f"clerk saw {before}, and after the restore {after}; {[it for it in errors.splitlines() if 'already exists' not in it]}")
