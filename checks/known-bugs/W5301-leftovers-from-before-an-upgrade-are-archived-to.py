"""Promised (docs/backups.md): once the volume records its archive, "nodes neither write to nor believe a folder that lacks it".

Happens: 0.2.0's last run lacks the archive's mount, and leaves objects in the mount point. The upgrade and the next run have the mount.
A later start without it archives to the mount point, and `status` calls that archived. After a reboot with the mount, the volume stays closed.
The control empties the mount point. It needs $LEDGERLINE_0_2_0.
"""

import os
import shutil

from backups_rig import Scratch
from operator_rig import Fleet
from rig import args, verdict

with Scratch() as scratch, Fleet(databases=1, groups=2, archive=scratch.url, binary=os.environ["LEDGERLINE_0_2_0"]) as fleet:

    def swap(hidden: str, shown: str) -> None:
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
    run_once("INSERT INTO t VALUES (1)")
    swap("bare", "mount")
    if args.control:
        shutil.rmtree(f"{scratch.dir}/bare")
    fleet.binary = args.binary
    run_once("INSERT INTO t VALUES (2)")
    run_once("INSERT INTO t VALUES (3)")

    swap("mount", "bare")
    fleet.start_all()
    assert fleet.writable(30)
    session = fleet.session()
    session.must("INSERT INTO t VALUES (4)")
    is_archived = fleet.archived(session, 8)
    fleet.shut_down()
    swap("bare", "mount")
    fleet.reboot(*fleet.names())
    fleet.start_all()
    opened = fleet.writable(15)
    verdict(is_archived or not opened, f"archived without the mount: {is_archived}; opened with it: {opened}; {fleet.problems()[:1]}")
