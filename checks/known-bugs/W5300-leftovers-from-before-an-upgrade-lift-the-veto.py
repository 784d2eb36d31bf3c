"""Promised (docs/backups.md): "If the whole site is put back to old copies, recovery waits rather than open without commits that the archive has".

Happens: 0.2.0's last run lacks the archive's mount, and leaves objects in the mount point. The upgrade and all later runs have the mount.
When the site is put back and starts before its mount, those leftovers pass for the archive, and the volume opens unasked without an archived commit.
The control empties the mount point. It needs $LEDGERLINE_0_2_0.
"""

import os
import shutil

from backups_rig import Scratch
from operator_rig import Fleet
from rig import args, until, verdict

with Scratch() as scratch, Fleet(databases=1, groups=2, archive=scratch.url, binary=os.environ["LEDGERLINE_0_2_0"]) as fleet:
    everything = ["etcd", *fleet.names("storage")]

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
    fleet.save("copy", *everything)
    run_once("INSERT INTO t VALUES (4)")

    fleet.put_back("copy", *everything)
    fleet.reboot(*fleet.names())
    swap("mount", "bare")
    fleet.start_all()
    assert until(lambda: (status := fleet.status()).get("writable") or "overrule-archive" in str(status), 60)
    if not fleet.status()["writable"]:
        verdict(False, "the volume stays closed")
    verdict(True, f"the volume opened unasked, with {fleet.session()('TABLE t')} of 4 archived rows")
