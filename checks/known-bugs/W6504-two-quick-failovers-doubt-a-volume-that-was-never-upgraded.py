"""Promised (docs/promises.md): commits resume after a failover.

Happens, on a volume that no earlier release wrote: a new writer dies just after its first commit, before it has carried on the record of doubts.
Its successor takes that for an upgrade. With an index like that of W6500, the table then refuses every INSERT with 55000, until an operator runs REINDEX.
The moment is short, so this tries up to 12 times. In the control each new writer lives for 2 s.
"""
import time

import psycopg

from rig import Cluster, Json, args, until, verdict

with Cluster(groups=2) as cluster:

    def commits(node: Json) -> bool:
        try:
            return cluster.session(node)("INSERT INTO other DEFAULT VALUES") == "ok"
        except psycopg.Error:
            return False

    cluster.session().must("CREATE SCHEMA app; ALTER DATABASE ledgerline SET search_path = app")
    cluster.session().must("""CREATE FUNCTION midnight(day int) RETURNS timestamptz IMMUTABLE RETURN make_timestamptz(2020, 1, day, 0, 0, 0, 'UTC');
        CREATE FUNCTION due(day int) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN midnight(day); END $$;
        CREATE TABLE charges (day int); CREATE UNIQUE INDEX ON charges (due(day)); INSERT INTO charges VALUES (1); CREATE TABLE other ()""")
    # A new writer reads every database's catalog first, so these widen the moment.
    cluster.session().must("CREATE DATABASE tenant")
    cluster.session(dbname="tenant").must("".join(f"CREATE TABLE t{n} (id int PRIMARY KEY, note text);" for n in range(200)))
    for n in range(40):
        cluster.session().must(f"CREATE DATABASE tenant_{n} TEMPLATE tenant")
    for attempt in range(1, 4 if args.control else 13):
        [first], [second] = cluster.nodes("writer"), cluster.nodes("replica")
        cluster.signal(first)
        assert until(lambda: commits(second), 20, 0)  # noqa: B023 (called at once)
        time.sleep(2 if args.control else 0)
        cluster.signal(second)
        time.sleep(0.2)
        for node in first, second:
            cluster.call("start", node["name"])
        assert cluster.call("status", "--wait", "60").returncode == 0
        time.sleep(1.5)
        if (answer := cluster.session()(f"INSERT INTO charges VALUES ({attempt + 1})")) != "ok":
            break
verdict(answer != "ok", f"after {attempt} pairs of failovers, a new charge got {answer}")
