"""Promised (39, docs/guarantees.md): a replica takes over by itself when the writer is cut off. The scenario `cut-gray` counts a link
that loses its large packets, as after a wrong MTU, among the cuts.

Instead, if the writer's way to storage loses them while over 64 KB of log is in flight, as with a few hundred small commits, no replica
takes over. All commits stop, and `status` blames the storage nodes. The control has the same fault with a dozen commits in flight,
and a replica takes over within seconds. Needs root.
"""
import os
import time

from cluster_rig import until
from record_rig import Crowd, Net, now
from rig import args, verdict

WATCHED = int(os.environ.get("WATCHED", 30))

with Net() as net:
    crowd = Crowd(net.dsn, clients=12, depth=1 if args.control else 64, width=768)
    time.sleep(5)
    writer, terms = net.writer(), net.terms()
    began = net.cut([writer], net.names("storage"), how="drop_large")
    resumed = until(lambda: sum(count for at, count in crowd.acks if at > began + 1) > 500, WATCHED, pause=0.2)
    took, acked, status = now() - began, sum(count for at, count in crowd.acks if at > began + 1), net.tool("status").stdout.split("\n")
    crowd.stop.set()
    verdict(not resumed, f"{acked} commits in {took:.0f} s, and {net.terms() - terms} failovers; {status[0]}; {status[2][:110]}")
