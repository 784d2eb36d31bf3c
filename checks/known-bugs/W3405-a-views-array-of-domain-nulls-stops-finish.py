"""Promised: "Materialized views get the rows that they have on the source" (docs/replication.md).

Happens: a view gathers an outer join's nulls into an array of a NOT NULL domain, and `--finish` cannot copy it.

Control: the domain allows nulls.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source

with Cluster(replicas=0) as cluster, source() as postgres:
    rule = "" if args.control else "NOT NULL"
    postgres.session().must(f"""CREATE DOMAIN key AS int {rule}; CREATE TABLE t (id key PRIMARY KEY);
        CREATE MATERIALIZED VIEW m AS SELECT array_agg(id) FROM (SELECT 1 AS n) one LEFT JOIN t ON true""")
    must_import(cluster, postgres)
    code, said = run_import(cluster, postgres, "--finish")
verdict(code != 0, said)
