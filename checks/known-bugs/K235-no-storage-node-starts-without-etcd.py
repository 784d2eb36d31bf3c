"""Promised: commits and reads go on without the metadata store (promise 43), and resume by themselves when a quorum returns (42).

Happens: while etcd is down, three storage nodes crash one after another, and each is restarted at once on its own disk. None rejoins,
so commits stop after the third, and stay stopped until etcd returns.

Control: etcd stays up.
"""
import time

from operator_rig import Fleet, Payer
from rig import args, until, verdict

with Fleet(databases=1) as fleet:
    payer = Payer(fleet)
    if not args.control:
        fleet.stop("etcd")
    going = []
    for name in "store-a1", "store-b1", "store-c1":
        fleet.stop(name)
        fleet.start(name)
        time.sleep(5)
        moment = time.monotonic()
        time.sleep(3)
        going.append(payer.since(moment))
    moment = time.monotonic()
    resumed = until(lambda: payer.since(moment), 30)
    fleet.start("etcd")
    moment = time.monotonic()
    assert until(lambda: payer.since(moment), 60), "commits did not resume with etcd"
    verdict(not resumed,
            f"commits in 3 s after each restart: {going}; {'some' if resumed else 'none'} in 30 s more; "
            f"with etcd they resumed, and {payer.missing()} were lost")
