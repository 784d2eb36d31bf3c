"""Promised (docs/replication.md): the stream has the transactions that were committed. This is what the fix of W1201 left.

Happens: a REPEATABLE READ transaction has its snapshot, and no lock, when a label is renamed on both sides. It then updates another column. The row
is streamed with the old label, which stops a PostgreSQL subscriber for good. In the control the publisher is PostgreSQL too.
"""

from rig import Cluster, Postgres, Server, args, verdict
from streams_rig import conninfo, is_copied, until

ROW = "SELECT state::text, tip FROM rides"

publisher: Server = Postgres(args.port + 98, wal_level="logical") if args.control else Cluster(replicas=0)
with publisher, Postgres() as postgres:
    admin, client, subscriber = publisher.session(), publisher.session(), postgres.session()
    for side in admin, subscriber:
        side.must("CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE rides (id int PRIMARY KEY, state state, tip int)")
    admin.must("INSERT INTO rides VALUES (1, 'done', 0); CREATE PUBLICATION p FOR ALL TABLES")
    subscriber.must(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo(publisher.dsn)}' PUBLICATION p")
    assert until(lambda: is_copied(subscriber))
    admin.must("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")

    client.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    for side in admin, subscriber:
        side.must("ALTER TYPE state RENAME VALUE 'done' TO 'paid'")
    if client("UPDATE rides SET tip = 5; COMMIT") == "40001":
        client.must("ROLLBACK; UPDATE rides SET tip = 5")

    assert admin.must(ROW) == [("paid", 5)]
    last = admin.must("SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL) WHERE data LIKE 'table%'")[-1][0]
    followed = until(lambda: subscriber.must(ROW) == [("paid", 5)], 15)
    has = subscriber.must(ROW)
verdict("'paid'" not in last or not followed, f"the row is ('paid', 5); the subscriber has {has}; the stream ends with {last}")
