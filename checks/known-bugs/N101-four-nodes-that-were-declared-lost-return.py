"""docs/promises.md: "put disks back to old copies, and restore or clone etcd: no acknowledged commit is lost while one disk that acknowledged it still has it."

Four storage processes stop. They are declared lost, spares replace them, and more is committed. Then etcd is put back, and the four start
again, against the operator's word, before the others do. No disk is old, yet the volume opens without the commit. In the control their
machines have rebooted, and recovery waits.
"""
import signal
import time

from operator_rig import Fleet
from rig import args, until, verdict

FORMER = ["store-b1", "store-b2", "store-c1", "store-c2"]
SPARES = ["store-b3", "store-b4", "store-c3", "store-c4"]
with Fleet(databases=1, groups=1, repair_grace_s=1) as fleet:
    fleet.session().must("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    time.sleep(2)
    fleet.stop("etcd", how=signal.SIGTERM)
    fleet.save("copy", "etcd")
    fleet.start("etcd")
    assert fleet.healthy(20)
    fleet.stop(*FORMER)
    for name in SPARES:
        fleet.describe(name)
    fleet.configure()
    fleet.start(*SPARES)
    word = fleet.call("declare-lost", *FORMER)
    assert word.returncode == 0, word.said
    assert until(lambda: fleet.status()["groups"]["by_copies"] == {"6": 1} and fleet.status()["writable"], 40), fleet.problems()
    fleet.session().must("INSERT INTO t VALUES (2)")
    fleet.shut_down()

    fleet.put_back("copy", "etcd")
    if args.control:
        fleet.reboot(*FORMER)
    fleet.start("etcd", *FORMER, "db-1")
    if not fleet.writable(25):
        verdict(False, f"recovery waits: {fleet.problems()[0]}")
    rows = fleet.session().must("SELECT id FROM t ORDER BY id")
    verdict(len(rows) < 2, f"opened on the old metadata; acknowledged rows 1 and 2, found {rows}")
