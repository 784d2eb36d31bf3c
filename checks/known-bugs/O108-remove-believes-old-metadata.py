"""docs/operations.md: `remove` drains a storage node before it stops it. The runbook's OldMetadata: "Nothing is lost. A running writer goes on".

etcd is put back to a snapshot from when three nodes held nothing. `status` reports the old copy, and their 16 segments each. `remove`
says of each that it "is empty", and stops it. Commits stop, and nothing is repaired. The control puts the current etcd back instead.
"""
import time

from operator_rig import Fleet, Payer, until
from rig import args, verdict

LEAVING = ["store-a3", "store-b3", "store-c3"]
with Fleet(stores=9, groups=24) as fleet:
    payer = Payer(fleet)
    for name in LEAVING:
        assert fleet.call("drain", name).returncode == 0
    fleet.stop("etcd")
    fleet.save("snapshot", "etcd")
    fleet.start("etcd")
    assert fleet.healthy(20)
    for name in LEAVING:
        assert fleet.call("drain", "--cancel", name).returncode == 0
    def held() -> list[int]:
        return [fleet.node(name)["segments"] for name in LEAVING]
    assert until(lambda: min(held()) >= 15, 30)
    fleet.stop("etcd")
    if not args.control:
        fleet.put_back("snapshot", "etcd")
    fleet.start("etcd")
    time.sleep(4)
    before, said = held(), [fleet.call("remove", name, timeout=20).said for name in LEAVING]
    removed = time.monotonic() + 1
    time.sleep(10)
    copies = fleet.status()["groups"]["by_copies"]
    verdict(set(copies) != {"6"}, f"segments {before}; {said[0]!r}; groups by copies {copies}; commits in the next 9 s: {payer.since(removed)}")
