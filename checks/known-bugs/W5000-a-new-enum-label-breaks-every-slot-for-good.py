"""Promised: a slot delivers every committed change.

An UPDATE waits for a row. Meanwhile the row's enum gains a label, and the row's holder gives it that label. Both commit. From then on the slot
fails with XX001 at that change, so nothing after it is delivered. The control adds the label before the UPDATE begins.
"""
from ledger_rig import SMALL, Background
from rig import Cluster, args, verdict

ADD = "ALTER TYPE status ADD VALUE IF NOT EXISTS 'refunded'"
with Cluster(**SMALL) as cluster:
    holder, waiter, admin = cluster.session(), cluster.session(), cluster.session()
    admin.must("CREATE TYPE status AS ENUM ('new', 'paid'); CREATE TABLE payments (id int PRIMARY KEY, state status, fee int)")
    admin.must("INSERT INTO payments VALUES (1, 'new', 0)")
    admin.must("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    if args.control:
        admin.must(ADD)
    holder.must("BEGIN; SELECT FROM payments FOR UPDATE")
    update = Background(waiter, "UPDATE payments SET fee = 5")
    alter = Background(admin, ADD, 3)
    holder("UPDATE payments SET state = 'refunded'")
    holder.must("COMMIT")
    assert (update.wait(), alter.wait()) == ("ok", "ok")
    admin.must("INSERT INTO payments VALUES (2, 'new', 0)")
    got = [admin("SELECT data FROM pg_logical_slot_peek_changes('feed', NULL, NULL) WHERE data LIKE 'table%'") for _ in range(2)]
verdict(not all("fee[integer]:5" in str(it) and "INSERT" in str(it) for it in got), f"two reads of the slot gave {got}")
