"""Promised (docs/runbook.md): if a disk fails its check, "to go on regardless, move its files elsewhere".

The waiting node does not look at its folder again. So while a zone and another node are out, commits stay stopped after
its files are moved and the others have been started on empty folders. A node that exits is started again here.
Control: the node is also restarted, which the runbook does not ask for.
"""
import glob
import os
import shutil

from operator_rig import Fleet
from rig import args, until, verdict

DEAD = "store-b1", "store-c1", "store-c2"

with Fleet() as fleet:
    fleet.session().must("CREATE TABLE payments AS SELECT 1 AS id")
    fleet.stop("store-a1", *DEAD)
    for path in glob.glob(f"{fleet.data('store-a1')}/*-manifest"):
        with open(path, "r+b") as file:
            file.write(b"x" * os.path.getsize(path))
    fleet.start("store-a1")
    assert until(lambda: "fails its check" in fleet.log("store-a1"), 30)
    os.mkdir(f"{fleet.dir}/kept")
    for path in glob.glob(f"{fleet.data('store-a1')}/*"):
        shutil.move(path, f"{fleet.dir}/kept")
    if args.control:
        fleet.stop("store-a1")
    fleet.wipe(*DEAD)

    def is_open() -> bool:
        fleet.start("store-a1", *DEAD)
        return fleet.writable(1)

    opened = until(is_open, 45)
    verdict(not opened, f"writable: {opened}; {fleet.problems()[:1]}")
