"""docs/guarantees.md: "put disks back to old copies, and restore or clone etcd: no acknowledged commit is lost while one disk that acknowledged it
still has it."

Under 0.1.0, etcd and three disks are copied. Three other nodes then stop and are replaced by spares, and more is committed, before and after
the upgrade. The copies are put back with the cluster's file of that time, and the three former nodes start before the spares do. The volume opens without
the later commits. The control keeps the spares in the file. It needs $OLD_LEDGERLINE.
"""
import os
import signal
import subprocess
import time

from operator_rig import Fleet, until
from rig import args, verdict

FORMER = ["store-a1", "store-b1", "store-c1"]
with Fleet(databases=1, groups=1, repair_grace_s=1, binary=os.environ["OLD_LEDGERLINE"]) as fleet:
    fleet.session().must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    time.sleep(2)
    fleet.stop("etcd", how=signal.SIGTERM)
    fleet.save("copy", "etcd", "store-a2", "store-b2", "store-c2")
    fleet.start("etcd")
    assert fleet.healthy_within(20)
    fleet.stop(*FORMER)
    for name in "store-a3", "store-b3", "store-c3":
        fleet.describe(name)
    fleet.configure()
    fleet.start("store-a3", "store-b3", "store-c3")
    if not until(lambda: fleet.status()["groups"]["by_copies"] == {"6": 1} and fleet.status()["writable"], 25):
        verdict(False, f"the three are not replaced unwitnessed: {fleet.problems()[0]}")
    fleet.session().must("INSERT INTO t VALUES (2)")
    fleet.shut_down()
    fleet.binary = args.binary
    fleet.start("etcd", *[name for name in fleet.names() if name not in FORMER])
    # The three former nodes are still in the file.
    assert until(lambda: "release 0.1.0 wrote" in str(fleet.problems()).lower(), 30), fleet.problems()
    subprocess.run([args.binary, "vouch", *(name for name in fleet.names("storage") if name not in FORMER), "--config", fleet.file], check=True)
    assert fleet.writable_within(30), fleet.problems()
    fleet.session().must("INSERT INTO t VALUES (3)")
    fleet.shut_down()

    fleet.put_back("copy", "etcd")
    for name in "store-a2", "store-b2", "store-c2":
        subprocess.run(["cp", "-r", f"{fleet.dir}/copy/{name}/.", fleet.data(name)], check=True)
    # store-a3, b3 and c3 keep every commit, and are slow to start
    fleet.reboot(*fleet.names())
    if not args.control:
        for name in "store-a3", "store-b3", "store-c3":
            del fleet.nodes[name]
        fleet.configure()
    fleet.start("etcd", *FORMER, "store-a2", "store-b2", "store-c2", "db-1")
    if not fleet.writable_within(30):
        verdict(False, f"the volume stays closed: {fleet.problems()}")
    rows = fleet.session().must("SELECT id FROM t ORDER BY id")
    verdict(len(rows) < 3, f"opened on the old metadata with no operator's word; acknowledged rows 1, 2 and 3, found {rows}")
