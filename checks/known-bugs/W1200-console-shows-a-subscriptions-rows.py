"""Promised (docs/security.md): the console "shows the names of tables and roles, and statements without their constants", and
(docs/replication.md) a subscription's `last_error` is for superusers. docs/monitoring.md leaves errors' details out of the log.
A subscription meets a row that a constraint refuses. The whole row, with every column's value, is then in the console's
events, for whoever has only `console-token`, and in the node's log. In the control a client inserts the same row."""

import urllib.request
from pathlib import Path

from rig import Cluster, args, verdict
from streams_rig import conninfo, is_copied, last_error, source, until

CARD = "4111-1111-1111-1111"
INSERT = f"INSERT INTO cards VALUES (1, '{CARD}', -1)"

with Cluster(replicas=0) as cluster, source() as postgres:
    here, there = cluster.session(), postgres.session()
    there.must("CREATE TABLE cards (id int PRIMARY KEY, number text, credit int); CREATE PUBLICATION p FOR ALL TABLES")
    here.must("CREATE TABLE cards (id int PRIMARY KEY, number text, credit int CHECK (credit >= 0))")
    here.must(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo(postgres.dsn)}' PUBLICATION p")
    assert until(lambda: is_copied(here))
    if args.control:
        assert here(INSERT) == "23514"
    else:
        there.must(INSERT)
        assert until(lambda: last_error(here))
    writer = cluster.nodes("writer")[0]
    token = Path(cluster.dir, "secrets/console-token").read_text().strip()
    request = urllib.request.Request(writer["http"] + "api/status", headers={"Authorization": f"Bearer {token}"})
    web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    on_console = until(lambda: CARD in web.open(request, timeout=10).read().decode(), 5)
    in_log = CARD in cluster.log(writer)
verdict(on_console or in_log, f"the row's card number is on the console: {on_console}; in the log: {in_log}")
