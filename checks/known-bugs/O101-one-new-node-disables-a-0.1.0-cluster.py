"""docs/operations.md: a package's upgrade "restarts no node", and "A node refuses data of another version, and says so."
The runbook: "Killing or restarting a process never loses a commit", and a replica takes over by itself.

The new program is installed while a 0.1.0 cluster runs, and one storage node restarts, as after a crash. It cannot talk to any other node,
but it registers with a field that 0.1.0 refuses. From then on no replica can take over and no storage node can start, even when that
node is given the old program again. The control restarts it with the old program. It needs $OLD_LEDGERLINE.
"""

import os
import time

from operator_rig import Fleet, Payer, until
from rig import args, verdict

with Fleet(binary=os.environ["OLD_LEDGERLINE"]) as fleet:
    payer, writer = Payer(fleet), fleet.writer()
    fleet.stop("store-a1")
    fleet.start("store-a1", binary=None if args.control else args.binary)
    time.sleep(4)
    fleet.stop("store-a1")
    fleet.start("store-a1")  # every node runs 0.1.0 again
    time.sleep(3)
    fleet.stop(writer)
    fleet.start(writer)
    killed = time.monotonic() + 0.1
    resumed = until(lambda: payer.since(killed), 30)
    verdict(
        not resumed,
        f"commits after the writer's restart: {resumed}; store-a1 runs: {fleet.running('store-a1')}; {[it['what'][:90] for it in fleet.problems()[:2]]}",
    )
