"""Promised (106, 157, 40): while a zone is out, a voter that commits wait for loses its seats to ready standbys in about a second,
and a copy that gains nothing for 5 s counts as away.

Instead, if the link of one storage node loses its large packets, as after a wrong MTU, while over 64 KB of log is in flight, all
commits stop for minutes. Its seats move a few groups at a time, and the wait for each step doubles. The control has the same faults
with a dozen commits in flight, and commits go on within seconds. Needs root.
"""
import os
import time

from cluster_rig import until
from record_rig import Crowd, Net, now
from rig import Option, args, verdict

ALLOWED, WATCHED = 15, int(os.environ.get("WATCHED", 45))

with Net(storage_nodes=12, repair_grace_s=3) as net:
    crowd = Crowd(net.dsn, clients=12, depth=1 if args.control else 32, width=768)
    time.sleep(2)
    net.kill(*(name for name in net.names("storage") if net.nodes[name]["zone"] == "a"))
    assert until(lambda: "24 of 24 ready" in net.tool("status").stdout, 30, pause=0.5), "the standbys were not ready"
    time.sleep(1)
    began = net.cut(["store-b1"], how="drop_large")

    def flows() -> Option:
        """Whether each of the last three seconds had commits."""
        return now() > began + 4 and all(any(count and 0 < now() - back - at < 1 for at, count in crowd.acks[-2000:]) for back in range(3))

    resumed = until(flows, WATCHED, pause=0.2)
    took = now() - began - 3 * resumed
    crowd.stop.set()
    if os.environ.get("LOGS"):
        print(*net.logged("catch up"), *net.logged("seats"), sep="\n")
    verdict(took > ALLOWED, f"commits {'went on within' if resumed else 'were still stopped after'} {took:.0f} s; "
            f"{sum(count for at, count in crowd.acks if began + 1 < at < began + took)} were made meanwhile")
