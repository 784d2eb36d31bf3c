"""docs/replication.md: a subscriber goes on by itself after a failover.

The reply to the drop of a first copy's slot is lost, as when the writer fails just then. PostgreSQL asks for that slot for ever.
The control loses no reply.
"""
import select
import socket
import socketserver
import threading

from psycopg.conninfo import conninfo_to_dict

from rig import Cluster, Postgres, args, until, verdict
from streams_rig import conninfo, is_copied

has_lost = threading.Event()


class Relay(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        is_dropping = False
        with socket.create_connection(("127.0.0.1", port)) as server:
            while data := (side := select.select([self.request, server], [], [])[0][0]).recv(1 << 16):
                is_dropping |= b"DROP_REPLICATION_SLOT" in data and b"_sync_" in data
                if is_dropping and side is server and not args.control and not has_lost.is_set():
                    return has_lost.set()
                (self.request if side is server else server).sendall(data)


class Listener(socketserver.ThreadingTCPServer):
    daemon_threads = allow_reuse_address = True


with Cluster(replicas=0, no_tls=True) as cluster, Postgres() as postgres, Listener(("127.0.0.1", args.port + 98), Relay) as relay:
    port = int(str(conninfo_to_dict(cluster.dsn)["port"]))
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    cluster.session().must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
    subscriber = postgres.session()
    subscriber.must("CREATE TABLE t (id int PRIMARY KEY)")
    subscriber.must(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo(cluster.dsn, port=args.port + 98)}' PUBLICATION p")
    assert args.control or has_lost.wait(60)
    is_ready = until(lambda: is_copied(subscriber), 30)
verdict(not is_ready, f"the table follows the stream within 30 s: {is_ready}")
