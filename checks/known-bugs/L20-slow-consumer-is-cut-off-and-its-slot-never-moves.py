"""Promised: a program can consume a slot, and after a reconnection gets again only what it had not confirmed (docs/replication.md).

Happens: a consumer with a backlog reads 50 messages a second, and confirms every transaction at once. All settings are the defaults.
The sender waits for room in its socket, reads no reply meanwhile, and after wal_sender_timeout (one minute) ends the connection as
if the consumer were dead. That minute's confirmations are dropped, so the next connection starts at nearly the same place.
PostgreSQL keeps the same consumer, and moves its slot.

Control: the backlog is small enough to fit in the socket.
"""
import select
import threading
import time

import psycopg2
import psycopg2.extras
from rig import Cluster, Json, Server, args, verdict
from streams_rig import source


def consume(name: str, server: Server) -> None:
    session = server.session()
    session.must("CREATE TABLE charges (id serial PRIMARY KEY, cents int)")
    session.must("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
    for _ in range(1500):
        session.must("INSERT INTO charges (cents) VALUES (1), (2), (3)")
    for _ in range(0 if args.control else 200):
        session.must("INSERT INTO charges (cents) SELECT generate_series(1, 1000)")
    link = psycopg2.connect(server.dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection)
    stream, confirmed, started, cut = link.cursor(), [], time.monotonic(), None
    stream.start_replication("audit", decode=True)
    try:
        while time.monotonic() - started < 80:
            if not (message := stream.read_message()):
                select.select([stream], [], [], 0.1)
                continue
            time.sleep(0.02)
            if message.payload.startswith("COMMIT"):
                stream.send_feedback(write_lsn=message.data_start, flush_lsn=message.data_start, force=True)
                confirmed.append(message.data_start)
    except psycopg2.Error:
        cut = round(time.monotonic() - started)
    time.sleep(1)
    [(slot,)] = session.must("SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots")
    seen[name] = dict(cut_after=cut, confirmed=len(confirmed), slot_has=sum(end <= slot for end in confirmed))
    link.close()


seen: dict[str, Json] = {}
with Cluster() as cluster, source() as postgres:
    threads = [threading.Thread(target=consume, args=pair) for pair in (("PostgreSQL", postgres), ("Ledgerline", cluster))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    verdict(seen["Ledgerline"]["cut_after"] is not None, seen)
