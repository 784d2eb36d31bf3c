"""Promised (docs/backups.md): once the volume records its archive, "nodes neither write to nor believe a folder that lacks it".

Happens: the first start after `rebuild-metadata` comes before the mount. The next has it, and crashes between its first manifest and the record of it.
From then on any start without the mount archives to the mount point, and `status` calls that archived. The control crashes 2 s later.
"""

import glob
import os
import time

from backups_rig import Scratch
from operator_rig import Fleet
from rig import args, until, verdict

with Scratch() as scratch, Fleet(databases=1, groups=2, archive=scratch.url) as fleet:

    def swap(hidden: str, shown: str) -> None:
        os.makedirs(f"{scratch.dir}/{shown}", exist_ok=True)
        os.rename(scratch.archive, f"{scratch.dir}/{hidden}")
        os.rename(f"{scratch.dir}/{shown}", scratch.archive)

    def run_once(statement: str) -> bool:
        fleet.start_all()
        assert fleet.writable(30)
        sql = fleet.session()
        sql.must(statement)
        is_archived = fleet.archived(sql, 12)
        fleet.shut_down()
        return is_archived

    def crash_at_first_manifest() -> None:
        pattern = f"{scratch.archive}/*/manifests/{'?' * 42}"
        before = set(glob.glob(pattern))
        fleet.start_all()
        assert until(lambda: set(glob.glob(pattern)) - before, 30, pause=0)
        time.sleep(2 if args.control else 0)
        fleet.stop("etcd", *fleet.names())

    assert run_once("CREATE TABLE t (id int)")
    fleet.wipe("etcd")
    fleet.start("etcd")
    assert (rebuilt := fleet.rebuild()).returncode == 0, rebuilt.said
    swap("mount", "bare")
    run_once("INSERT INTO t VALUES (1)")
    swap("bare", "mount")
    crash_at_first_manifest()
    assert run_once("INSERT INTO t VALUES (2)")
    swap("mount", "bare")
    is_archived = run_once("INSERT INTO t VALUES (3)")
    verdict(is_archived, f"archived without the mount: {is_archived}")
