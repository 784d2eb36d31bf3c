"""Promised (109, 138, runbook.md): a vanished client that holds others up "only by a session's advisory lock, with which programs elect leaders"
may be silent for 75 s. Only one that "had stopped reading a large result" gets longer.

Two leaders, one direct and one behind a gateway, each hold an advisory lock. Their machines vanish while a query is under way, such as the heartbeat
that connecting.md asks for. The reply of a few bytes is never acknowledged, so the kernel sends no keepalive, and repeats the reply for about 15 minutes.
No successor gets either lock meanwhile.

In the control the machines vanish between two queries.
"""
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from network_rig import Machine, enter_own_network, shell
from rig import Cluster, Session, args, verdict

enter_own_network()
SECONDS = 150


def own_port(session: Session) -> int:
    with socket.socket(fileno=os.dup(session.link.pgconn.socket)) as link:
        return int(link.getsockname()[1])


with Cluster() as cluster:
    cluster.session().must("CREATE ROLE app LOGIN PASSWORD 'secret'")
    with Machine(cluster) as machine:
        leaders = [cluster.session(), machine.session()]
        for key, leader in enumerate(leaders):
            leader.must("SELECT pg_advisory_lock(%s)", [key])
            if not args.control:
                leader.link.pgconn.send_query(b"SELECT pg_sleep(1)")
        time.sleep(0.3)
        for port in map(own_port, leaders):
            shell(f"nft 'add rule ip fault in tcp dport {port} drop; add rule ip fault in tcp sport {port} drop'")

        def succeed(key: int) -> str:
            successor, began = cluster.session(options=f"-c lock_timeout={SECONDS}s"), time.monotonic()
            answer = successor("SELECT pg_advisory_lock(%s)", [key])
            return f"{'the lock' if isinstance(answer, list) else answer} after {time.monotonic() - began:.0f} s"

        with ThreadPoolExecutor() as pool:
            direct, carried = pool.map(succeed, range(2))
    verdict("55P03" in direct + carried, f"the direct leader's successor got {direct}, and that of the leader behind the gateway {carried}")
