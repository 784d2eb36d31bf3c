"""Promised (docs/backups.md): recovery waits for a folder only while it lacks the archive.

Happens: the first start after `rebuild-metadata` comes before the archive's mount. The operator stops the cluster cleanly, mends the mount and reboots.
The real archive is now there and no disk is old, but the volume stays closed, and `status` says to mount the folder. The control mounts it in time.
"""

import os

from backups_rig import Scratch
from operator_rig import Fleet
from rig import args, verdict

with Scratch() as scratch, Fleet(databases=1, groups=2, archive=scratch.url) as fleet:

    def swap(hidden: str, shown: str) -> None:
        if not args.control:
            os.makedirs(f"{scratch.dir}/{shown}", exist_ok=True)
            os.rename(scratch.archive, f"{scratch.dir}/{hidden}")
            os.rename(f"{scratch.dir}/{shown}", scratch.archive)

    def run_once(statement: str) -> None:
        fleet.start_all()
        assert fleet.writable(30)
        sql = fleet.session()
        sql.must(statement)
        assert fleet.archived(sql)
        fleet.shut_down()

    run_once("CREATE TABLE t (id int)")
    swap("mount", "bare")
    fleet.wipe("etcd")
    fleet.start("etcd")
    rebuilt = fleet.rebuild()
    assert rebuilt.returncode == 0, rebuilt.said
    run_once("INSERT INTO t VALUES (1)")
    swap("bare", "mount")
    fleet.reboot(*fleet.names())
    fleet.start_all()
    verdict(not fleet.writable(30), f"with the archive mounted: {fleet.problems()}")
