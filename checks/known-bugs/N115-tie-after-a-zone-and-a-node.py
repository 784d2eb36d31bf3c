"""The brief: after the loss of a zone and one more node, segments are rebuilt and commits go on. 0.1.0 did that once the zone had a spare.

On six storage nodes, zone c and store-a1 are killed, and a new node is started in zone a, as step 2 of CommitsStalled says.
It copies every segment, and commits still do not resume. The control starts store-a1 on an empty folder in place of the new node.
"""
import time

from operator_rig import Fleet, Payer, until
from rig import args, verdict

with Fleet() as fleet:
    payer = Payer(fleet)
    time.sleep(2)
    fleet.stop("store-c1", "store-c2", "store-a1")
    time.sleep(2)
    if args.control:
        fleet.wipe("store-a1")
        fleet.start("store-a1")
    else:
        fleet.describe("store-a3")
        fleet.configure()
        fleet.start("store-a3")
    began = time.monotonic()
    resumed = until(lambda: payer.since(began), 50)
    verdict(not resumed, f"commits {'resumed after' if resumed else 'still stand still after'} {time.monotonic() - began:.0f} s; {fleet.problems()[0]}")
