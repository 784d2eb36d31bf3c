"""Promised: one client's statement does not stop the others (docs/reference/limits.md).

A role with no rights floods a channel, and a listener that is busy in a transaction is ended. The control floods another channel.
"""
from rig import Cluster, args, verdict

with Cluster(client_memory_mb=64) as cluster:
    listener = cluster.session()
    listener.must("CREATE ROLE guest LOGIN PASSWORD 'pw'")
    listener.must("LISTEN paid")
    listener.must("BEGIN")
    guest = cluster.session(user="guest", password="pw")
    for _ in range(40):
        guest(f"SELECT pg_notify('{'other' if args.control else 'paid'}', n || repeat('x', 7000)) FROM generate_series(1, 100) n")
    answer = listener("SELECT 1")
verdict(answer != [(1,)], f"the listener's next statement gave {answer}")
