"""docs/promises.md: "no acknowledged commit is lost while one disk that acknowledged it still has it."

A commit is on four disks, as zone c is off. After a power cut three of them come back old, their files overwritten in place. The fourth
is intact, but its node starts before it is mounted. The volume opens without the commit. In the control that node stays off, and recovery waits.
"""
import os
import subprocess
import time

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
        subprocess.run(["cp", "-r", f"{fleet.dir}/copy/{name}/.", fleet.data(name)], check=True)
    os.rename(fleet.data(INTACT), f"{fleet.dir}/unmounted")
    fleet.start("etcd", *[name for name in fleet.names() if name != INTACT or not args.control])
    if not fleet.writable(25):
        verdict(False, f"recovery waits: {fleet.problems()[0]}")
    rows = fleet.session().must("SELECT id FROM t ORDER BY id")
    verdict(rows != [(1,), (2,)], f"opened with no operator's word; acknowledged rows 1 and 2, found {rows}")
