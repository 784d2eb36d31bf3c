"""docs/promises.md: "no acknowledged commit is lost while one disk that acknowledged it still has it."

A commit is on four disks, as zone c is off. After a power cut three of them are restored as `rsync -r --inplace` does it: only the files
that differ are overwritten, and no time is set. The fourth is intact, but its node starts before it is mounted. The volume opens without
the commit. In the control every file is overwritten, and recovery waits.
"""
import filecmp
import os
import shutil
import time
from pathlib import Path

from operator_rig import Fleet
from rig import args, verdict

OLD, INTACT = ["store-a1", "store-a2", "store-b1"], "store-b2"
with Fleet(databases=1, groups=4) as fleet:
    sql = fleet.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    time.sleep(7)
    fleet.stop("etcd")  # so that the marks stay as they are, as they do for a second anyway
    fleet.stop("store-c1", "store-c2")
    fleet.save("copy", *OLD)
    sql.must("INSERT INTO t VALUES (2)")
    fleet.stop(*fleet.names())
    fleet.reboot(*fleet.names())
    for name in OLD:
        for saved in Path(fleet.dir, "copy", name).iterdir():
            target = Path(fleet.data(name), saved.name)
            if args.control or not target.exists() or not filecmp.cmp(saved, target):
                shutil.copyfile(saved, target)
    os.rename(fleet.data(INTACT), f"{fleet.dir}/unmounted")
    fleet.start_all()
    if not fleet.writable(25):
        verdict(False, f"recovery waits: {fleet.problems()[0]}")
    rows = fleet.session().must("SELECT id FROM t ORDER BY id")
    verdict(rows != [(1,), (2,)], f"opened with no operator's word; acknowledged rows 1 and 2, found {rows}")
