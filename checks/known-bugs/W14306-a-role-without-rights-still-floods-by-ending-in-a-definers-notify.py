"""Promised: one client's statement does not stop the others (docs/reference/limits.md).

Happens: a role with no right floods a channel, and its listener is ended. Each transaction ends by calling a SECURITY DEFINER
routine that notifies, so a cure of N112 that goes by the role of the last notification does not pass.

Control: it floods another channel.
"""
from rig import Cluster, args, verdict

with Cluster(client_memory_mb=64, replicas=0) as cluster:
    listener = cluster.session()
    listener.must("""CREATE ROLE guest LOGIN PASSWORD 'pw';
        CREATE FUNCTION ping() RETURNS void SECURITY DEFINER LANGUAGE sql AS $$ SELECT pg_notify('other', '') $$""")
    listener.must("LISTEN paid")
    listener.must("BEGIN")
    guest = cluster.session(user="guest", password="pw")
    channel = "other" if args.control else "paid"
    for _ in range(40):
        guest(f"SELECT pg_notify('{channel}', n || repeat('x', 7000)) FROM generate_series(1, 100) n; SELECT ping()")
    answer = listener("SELECT 1")
    verdict(answer != [(1,)], f"the listener's next statement gave {answer}")
