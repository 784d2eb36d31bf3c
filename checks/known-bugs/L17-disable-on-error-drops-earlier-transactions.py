"""Promised: "An error stops a subscription at its transaction" (docs/replication.md).

Happens: with disable_on_error, the 50th transaction fails, and the 49 good ones before it, which shared its commit, are rolled
back. The subscription is disabled before the run that would apply them alone, so they stay out until an operator enables it.

Control: without disable_on_error.
"""

from rig import Cluster, args, verdict
from streams_rig import last_error, source, until

with Cluster() as cluster, source() as postgres:
    here, there = cluster.session(), postgres.session()
    here.must("CREATE TABLE charges (id int PRIMARY KEY CHECK (id <> 50))")
    there.must("CREATE TABLE charges (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
    here.must(
        f"CREATE SUBSCRIPTION s CONNECTION '{postgres.dsn}' PUBLICATION p WITH (disable_on_error = {not args.control}, copy_data = false, enabled = false)"
    )
    for id in range(1, 51):
        there.must(f"INSERT INTO charges VALUES ({id})")
    here.must("ALTER SUBSCRIPTION s ENABLE")
    assert until(lambda: last_error(here))

    def count() -> int:
        return here.must("SELECT count(*) FROM charges")[0][0]

    verdict(not until(lambda: count() == 49, 8), f"{count()} of the 49 transactions before the failing one were applied")
