"""deploy/haproxy.cfg: "A request to cancel, and each worker of `pg_dump -j`, opens a connection of its own, which must reach the same node as the first."

The only replica is restarted. Its client connects again, and gets the writer. Once the replica is back, each new connection goes to it.
So the client's cancels do nothing, and a second connection cannot take its snapshot, as a worker of pg_dump must.
In the control no replica is restarted. It needs $CHECKOUT and haproxy.
"""

import signal
import threading
import time

from haproxy_rig import Proxied
from rig import Rows, args, verdict

with Proxied(databases=3) as fleet:
    fleet.stop(next(name for name in fleet.names("db") if name != fleet.writer()))
    fleet.start_proxy()

    def holds(name: str) -> Rows:
        if not fleet.running(name):
            return []
        return fleet.session(name).must("SELECT 1 FROM pg_stat_activity WHERE application_name = 'report'")

    client = fleet.through(fleet.reads, application_name="report")
    [first] = filter(holds, fleet.names("db"))
    if not args.control:
        fleet.stop(first, how=signal.SIGTERM)
        time.sleep(4)
        client = fleet.through(fleet.reads, application_name="report")
        fleet.start(first)
        time.sleep(4)
    time.sleep(3)
    answers = []
    for _ in range(3):
        threading.Timer(0.5, client.link.cancel).start()
        answers.append(client("SELECT 'ran to its end' FROM pg_sleep(4)"))
    client.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
    [(snapshot,)] = client.must("SELECT pg_export_snapshot()")
    worker = fleet.through(fleet.reads)(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")
    verdict(
        answers != ["57014"] * 3 or worker != "ok",
        f"first on {first}, now on {list(filter(holds, fleet.names('db')))}; three cancelled queries: {answers}; a worker takes the snapshot: {worker}",
    )
