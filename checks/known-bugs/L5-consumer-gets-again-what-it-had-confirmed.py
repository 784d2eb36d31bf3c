"""Promised: "After a reconnection, a consumer gets again what it had not confirmed" (docs/replication.md).

Happens: a consumer with a backlog takes 500 transactions, confirms them, and closes its connection five seconds later. No node
fails. While the socket is full the sender reads no reply, and it drops the unread ones at the end. So the slot has not moved, and
the consumer's next run gets the same 500 again. PostgreSQL goes on with the 501st.

Control: the backlog is small enough to fit in the socket.
"""
import select
import time

import psycopg2
import psycopg2.extras
from rig import Cluster, args, verdict
from streams_rig import source, until


def consume(dsn: str) -> set[bytes]:
    link = psycopg2.connect(dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection)
    stream = link.cursor()
    commits: list[bytes] = []
    stream.start_replication("audit", decode=True)
    while len(commits) < 500:
        if not (message := stream.read_message()):
            select.select([stream], [], [], 0.1)
        elif message.payload.startswith("COMMIT"):
            commits.append(message.data_start)
    time.sleep(3)  # It stores them.
    stream.send_feedback(write_lsn=commits[-1], flush_lsn=commits[-1], force=True)
    time.sleep(5)
    link.close()
    return set(commits)


with Cluster() as cluster, source() as postgres:
    again = {}
    for name, server in ("PostgreSQL", postgres), ("Ledgerline", cluster):
        session = server.session()
        session.must("CREATE TABLE charges (id serial PRIMARY KEY, note text)")
        session.must("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
        for _ in range(2000):
            session.must(f"INSERT INTO charges (note) SELECT repeat('x', 100) FROM generate_series(1, {1 if args.control else 200})")
        first = consume(server.dsn)
        assert until(lambda: session("SELECT active FROM pg_replication_slots") == [(False,)])  # noqa: B023 (it is called at once)
        again[name] = len(first & consume(server.dsn))
    verdict(again["Ledgerline"] > 0, f"of 500 confirmed transactions, so many came again: {again}")
