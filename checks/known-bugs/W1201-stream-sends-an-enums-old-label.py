"""Promised (docs/replication.md): the stream has the transactions that were committed, in commit order.
An UPDATE waits for a row lock while an enum's label is renamed, and the lock's holder then stores the new label in the row.
The waiting UPDATE changes another column. It is streamed last, with a label that the row never had and that no longer exists,
so a PostgreSQL subscriber that has had the same rename stops for good. In the control the UPDATE begins after the rename."""

import threading

from rig import Cluster, Postgres, args, verdict
from streams_rig import conninfo, is_copied, until

RENAME = "ALTER TYPE state RENAME VALUE 'done' TO 'paid'"
ROW = "SELECT state::text, tip FROM rides"

with Cluster(replicas=0) as cluster, Postgres() as postgres:
    admin, holder, waiter, subscriber = cluster.session(), cluster.session(), cluster.session(), postgres.session()
    for side in admin, subscriber:
        side.must("CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE rides (id int PRIMARY KEY, state state, tip int)")
    admin.must("INSERT INTO rides VALUES (1, 'open', 0); CREATE PUBLICATION p FOR ALL TABLES")
    subscriber.must(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION p")
    assert until(lambda: is_copied(subscriber))
    admin.must("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")

    holder.must("BEGIN; SELECT FROM rides FOR UPDATE")
    if args.control:
        admin.must(RENAME)
    tip = threading.Thread(target=waiter.must, args=["UPDATE rides SET tip = 5 WHERE id = 1"])
    tip.start()
    assert until(lambda: admin.must("SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"))
    if not args.control:
        admin.must(RENAME)
    subscriber.must(RENAME)
    holder.must("UPDATE rides SET state = 'paid'; COMMIT")
    tip.join()

    assert admin.must(ROW) == [("paid", 5)]
    last = admin.must("SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL)")[-2][0]
    followed = until(lambda: subscriber.must(ROW) == [("paid", 5)], 15)
    has = subscriber.must(ROW)
verdict("'paid'" not in last or not followed, f"the row is ('paid', 5); the subscriber has {has}; the stream ends with {last}")
