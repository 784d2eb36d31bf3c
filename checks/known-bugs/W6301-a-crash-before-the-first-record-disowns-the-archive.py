"""Promised (docs/backups.md): after `rebuild-metadata`, "the first folder in which the volume finds its archive is the one that counts".

Happens: the first start comes before the mount, on an empty mount point, and crashes between its first manifest and the record of it.
The next start takes that manifest for the archive, so the real one is refused once it is mounted. The control crashes 2 s later.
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
    crash_at_first_manifest()
    run_once("INSERT INTO t VALUES (1)")
    swap("bare", "mount")
    is_archived = run_once("INSERT INTO t VALUES (2)")
    verdict(not is_archived, f"archived with the mount: {is_archived}")
