"""Promised (docs/sql.md): a dump restores into PostgreSQL.

PostgreSQL accepts each of these views, and restores its own dump of them, but not Ledgerline's. One reads
`pg_stat_statements`, which is dumped without its schema. The other groups by a primary key, so it is dumped in two steps,
and the first lacks its column's collation.
Control: another system view, and no COLLATE.
"""
from partitions_rig import dump_and_restore
from rig import Cluster, Postgres, args, verdict

source, collation = ("pg_stat_activity", "") if args.control else ("pg_stat_statements", 'COLLATE "C"')
with Cluster() as cluster, Postgres() as postgres:
    outcomes = []
    for server in postgres, cluster:
        server.session().must(f"""CREATE EXTENSION pg_stat_statements; CREATE VIEW queries AS SELECT query FROM {source};
            CREATE TABLE riders (id int PRIMARY KEY, name text {collation});
            CREATE VIEW totals AS SELECT id, name, count(*) FROM riders GROUP BY id""")
        outcomes.append(dump_and_restore(server.dsn, postgres.bin, into=postgres.dsn)[1])
        postgres.session().must("DROP DATABASE restored WITH (FORCE)")
    assert not outcomes[0], outcomes[0]
    verdict(outcomes[1], outcomes[1])
