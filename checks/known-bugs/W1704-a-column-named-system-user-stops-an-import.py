"""Promised (docs/replication.md): `import` copies a PostgreSQL 15 database's schema.
That version's pg_dump does not quote system_user, which Ledgerline's grammar reserves, so the whole dump cannot be read.
The control gives the column another name."""

from rig import Cluster, args, verdict
from streams_rig import run_import, source

with Cluster() as cluster, source() as postgres:
    postgres.session().must(f"CREATE TABLE t (id int PRIMARY KEY, {'other' if args.control else 'system'}_user text)")
    code, said = run_import(cluster, postgres)
verdict(code != 0, said)
