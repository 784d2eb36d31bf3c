"""Commits that a restore has lost raise an alarm (R13), once a node that had them returns.

The site is put back to a copy, and opens without a commit. A node that has it starts alone, finds the fork, and dies before it has heard the
others. The volume then commits again, and `status` says that the metadata is old, of which the runbook says "Nothing is lost".
The control lets the node live for two seconds.
"""

import time

from operator_rig import Fleet
from rig import args, until, verdict

with Fleet(databases=1) as fleet:
    stores = fleet.names("storage")
    witness, *others = stores

    def stop_at(words: str) -> None:
        assert until(lambda: words in fleet.log("db-1"), 30, 0.01), fleet.problems()
        fleet.stop(*fleet.children)

    def revision() -> str:
        return str(fleet.etcd("kv/range", key=b"x")["header"]["revision"])

    fleet.session().must("CREATE TABLE t AS SELECT 1 AS id")
    fleet.shut_down()
    fleet.save("old", "etcd", *stores)
    # Three doubtful disks let an epoch be claimed, but not cut.
    fleet.reboot(*stores[:3])
    fleet.start("etcd", *stores[:3], "db-1")
    stop_at("claimed epoch 2")
    fleet.start_all()
    assert fleet.writable(30)
    fleet.session().must("INSERT INTO t VALUES (2)")
    time.sleep(2)
    fleet.shut_down()

    fleet.save("new", witness)
    fleet.put_back("old", "etcd", *stores)
    fleet.reboot(*stores)
    fleet.start_all()
    stop_at("is the writer of epoch 2")
    fleet.put_back("new", witness)
    fleet.reboot(witness)
    fleet.start("etcd")
    before = revision()
    fleet.start(witness)
    assert until(lambda: revision() != before, 30, 0.01)
    time.sleep(2 if args.control else 0)
    fleet.stop(witness)
    fleet.start(*others, "db-1")
    if not fleet.writable(10):
        fleet.call("vouch", *others)
    assert fleet.writable(30), fleet.problems()
    fleet.session().must("INSERT INTO t VALUES (3)")
    is_reported = until(lambda: "WERE LOST:" in str(fleet.problems()), 20)
    verdict(not is_reported, fleet.problems()[0]["what"])
