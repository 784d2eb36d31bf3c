"""Promised (39): a replica takes over by itself, and a slow link may cost time.

With a round trip of over 0.5 s to storage, the writer's successor never gets a lease, and lets nobody in. The control's round trip is 0.2 s.
It needs root.
"""
import psycopg

from record_rig import Net
from rig import args, until, verdict


def commits(dsn: str) -> bool:
    try:
        with psycopg.connect(dsn, autocommit=True, connect_timeout=8) as link:
            link.execute("INSERT INTO paid VALUES (1)")
    except psycopg.Error:
        return False
    return True


with Net() as net:
    with psycopg.connect(net.dsn, autocommit=True) as link:
        link.execute("CREATE TABLE paid (id int)")
        writer = net.writer()
        net.delay(net.names("storage"), 0.1 if args.control else 0.28)
        link.execute("INSERT INTO paid VALUES (0)")
    net.terminate(writer)
    has_served = until(lambda: commits(net.dsn), 60)
    verdict(not has_served, f"{'a successor' if has_served else 'nobody'} committed within 60 s of the writer's stop")
