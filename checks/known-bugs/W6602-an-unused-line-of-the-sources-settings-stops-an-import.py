"""Promised: only settings that change a statement's meaning are copied, and storing a value first is "the way past one that Ledgerline
refuses" (docs/replication.md).

Happens: `pg_stat_statements.max` in postgresql.conf passes for a custom setting while its library is not loaded. Ledgerline refuses
it with any value, so the import is refused, and the way past is too.

Control: the library is loaded.
"""
from rig import Cluster, args, verdict
from streams_rig import run_import, source

SETTINGS = {"pg_stat_statements.max": 10000, "shared_preload_libraries": "pg_stat_statements" if args.control else ""}

with Cluster(replicas=0) as cluster, source(**SETTINGS) as postgres:
    postgres.session().must("CREATE TABLE charges (id int PRIMARY KEY)")
    stored = cluster.session()("ALTER DATABASE ledgerline SET pg_stat_statements.max = 5000")
    code, said = run_import(cluster, postgres)
verdict(code != 0, f"storing Ledgerline's own value gave {stored}, and import said: {said}")
