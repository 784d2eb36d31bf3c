"""The runbook's SubscriptionFailing: "A subscription has stopped, and its source's log is piling up. `last_error` ... on the writer says why."

An error stops a subscription that has disable_on_error. After a switchover no node raises the alert's metric, though the subscription is
still stopped and the source's slot still holds its log. In the control there is no switchover. It needs etcd.
"""

import time

from operator_rig import Fleet, until
from rig import Postgres, args, verdict

with Fleet() as fleet, Postgres(wal_level="logical") as postgres:
    source, target = postgres.session(), fleet.session()
    source.must("CREATE TABLE paid (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE paid")
    target.must("CREATE TABLE paid (id int PRIMARY KEY CHECK (id > 0))")
    target.must(f"CREATE SUBSCRIPTION s CONNECTION '{postgres.dsn}' PUBLICATION p WITH (disable_on_error = true, copy_data = false)")
    source.must("INSERT INTO paid VALUES (-1)")

    def failing() -> float:
        return sum(fleet.metrics(name)["subscriptions_failing"] for name in fleet.names("db"))

    assert until(failing, 20)
    if not args.control:
        assert fleet.call("switchover").returncode == 0
    time.sleep(10)
    target = fleet.session()
    verdict(
        not failing(),
        f"ledgerline_subscriptions_failing {failing()}; enabled {target('SELECT subenabled FROM pg_subscription')}; "
        f"last_error {target('SELECT last_error FROM pg_stat_subscription_stats')}; "
        f"the source's slot is active: {source('SELECT active FROM pg_replication_slots')}; status {fleet.status()['health']}",
    )
