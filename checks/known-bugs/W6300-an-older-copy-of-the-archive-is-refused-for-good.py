"""Promised (docs/backups.md): "If the store fails over to an older copy of the archive, the backup goes on from where that copy ends."

Happens: the archive's folder is put back to a copy from before `rebuild-metadata`. Nothing is archived again, and `status` says to mount it.
A copy from before an upgrade from 0.2.0 is refused too. No mount was ever late. The control takes the copy after the rebuild.
"""

from backups_rig import Scratch
from operator_rig import Fleet, copy
from rig import args, verdict

with Scratch() as scratch, Fleet(databases=1, groups=2, archive=scratch.url) as fleet:

    def commit(statement: str) -> bool:
        fleet.start_all()
        assert fleet.writable(30)
        sql = fleet.session()
        sql.must(statement)
        return fleet.archived(sql, 20)

    def run_once(statement: str) -> None:
        assert commit(statement)
        fleet.shut_down()

    run_once("CREATE TABLE t (id int)")
    copy(scratch.archive, f"{scratch.dir}/older")
    run_once("INSERT INTO t VALUES (1)")
    fleet.wipe("etcd")
    fleet.start("etcd")
    assert (rebuilt := fleet.rebuild()).returncode == 0, rebuilt.said
    run_once("INSERT INTO t VALUES (2)")
    if args.control:
        copy(scratch.archive, f"{scratch.dir}/older")
    run_once("INSERT INTO t VALUES (3)")

    copy(f"{scratch.dir}/older", scratch.archive)
    is_archived = commit("INSERT INTO t VALUES (4)")
    verdict(not is_archived, f"the backup goes on: {is_archived}; {fleet.status()['archive']}")
