"""Promised (docs/backups.md): every commit is archived, and only a folder that lacks the archive is refused.

Happens: the first start after an upgrade from 0.2.0 comes before the archive's folder is mounted. Once it is mounted, the nodes take the real archive
for leftovers, and archive nothing, also after a restart. The control mounts it in time. It needs $LEDGERLINE_0_2_0.
"""

import os

from backups_rig import Scratch
from operator_rig import Fleet
from rig import args, verdict

with Scratch() as scratch, Fleet(databases=1, groups=2, archive=scratch.url, binary=os.environ["LEDGERLINE_0_2_0"]) as fleet:

    def is_archived(statement: str) -> bool:
        fleet.start_all()
        assert fleet.writable(30)
        sql = fleet.session()
        sql.must(statement)
        return fleet.archived(sql)

    assert is_archived("CREATE TABLE t (id int)")
    fleet.shut_down()
    fleet.binary = args.binary
    if not args.control:
        os.rename(scratch.archive, f"{scratch.dir}/mount")
        os.mkdir(scratch.archive)
    is_archived("INSERT INTO t VALUES (1)")
    fleet.shut_down()
    if not args.control:
        os.rename(scratch.archive, f"{scratch.dir}/bare")
        os.rename(f"{scratch.dir}/mount", scratch.archive)
    verdict(not is_archived("INSERT INTO t VALUES (2)"), f"with the archive mounted: {fleet.problems()}")
