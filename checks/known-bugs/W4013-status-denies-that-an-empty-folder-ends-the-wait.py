"""Promised (docs/runbook.md, RecoveryWaiting): "Start the named nodes, on an empty folder if a disk is dead."

That works after a power cut that destroys one disk. But `status` says "not on empty folders", which leaves only `vouch`,
whose false use loses commits.
Control: the node returns with its disk.
"""
from operator_rig import Fleet
from rig import args, until, verdict

with Fleet() as fleet:
    fleet.session().must("CREATE TABLE payments AS SELECT 1 AS id")
    fleet.stop(*fleet.children)
    fleet.reboot(*fleet.names())
    fleet.start("etcd", *(name for name in fleet.names() if name != "store-c1"))
    waits = until(lambda: [it for it in fleet.problems() if "every silent node" in it["what"]], 30)
    assert waits or fleet.writable(1), fleet.problems()
    if not args.control:
        fleet.wipe("store-c1")
    fleet.start("store-c1")
    opened = fleet.writable(60)
    advice = [it["remedy"] for it in waits]
    verdict(not opened or (not args.control and "not on empty folders" in str(advice)), f"opened: {opened}; status had said {advice}")
