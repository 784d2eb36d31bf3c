"""Promised (39): a replica takes over by itself.

etcd is restored from a snapshot that is one switchover old. The writer goes on, but nobody can succeed it until an operator empties the store.
The control restarts etcd with its data.
"""
import time

from operator_rig import Fleet
from rig import args, verdict

with Fleet() as fleet:
    fleet.stop("etcd")
    fleet.save("old", "etcd")
    fleet.start("etcd")
    assert fleet.healthy_within(60), fleet.problems()
    fleet.run("switchover")
    assert fleet.healthy_within(60), fleet.problems()
    writer = fleet.writer()
    fleet.stop("etcd")
    if not args.control:
        fleet.put_back("old", "etcd")
    fleet.start("etcd")
    time.sleep(15)
    fleet.stop(writer)
    verdict(not fleet.writable_within(30), f"after the writer's death, status says {[problem['what'] for problem in fleet.problems()]}")
