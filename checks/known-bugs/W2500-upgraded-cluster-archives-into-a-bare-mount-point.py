"""Promised (docs/backups.md): "nodes neither write to nor believe a folder that lacks" the archive, and after an outage of the store the
archive catches up with no gap. "The guard is whole once every node runs this release" (journal/archive-terms.md).

Happens: a cluster of 0.2.0 is upgraded a node at a time, its database nodes first. For up to a minute afterwards the leader has no term. If
the archive's mount goes away in that time, the log is written to the bare mount point while `status` is healthy, and those moments cannot
be restored. The control upgrades the storage nodes first. It needs $LEDGERLINE_0_2_0.
"""

import os
import signal

from backups_rig import Scratch
from operator_rig import Fleet
from rig import args, verdict

with Scratch() as scratch, Fleet(groups=2, archive=scratch.url, binary=os.environ["LEDGERLINE_0_2_0"]) as fleet:
    fleet.session().must("CREATE TABLE t (id int)")
    fleet.binary = args.binary
    for role in ("storage", "db") if args.control else ("db", "storage"):
        for name in fleet.names(role):
            fleet.stop(name, how=signal.SIGTERM)
            fleet.start(name)
            assert fleet.healthy(60)
    sql = fleet.session()
    sql.must("INSERT INTO t VALUES (1)")
    assert fleet.archived(sql)

    os.rename(scratch.archive, f"{scratch.dir}/unmounted")
    os.makedirs(scratch.archive, exist_ok=True)
    sql.must("INSERT INTO t VALUES (2)")
    lsn = sql.must("SHOW ledgerline.lsn")[0][0]
    fleet.archived(sql, 8)
    strays = sum(len(files) for _, _, files in os.walk(scratch.archive))
    os.rename(scratch.archive, f"{scratch.dir}/bare")
    os.rename(f"{scratch.dir}/unmounted", scratch.archive)

    sql.must("INSERT INTO t VALUES (3)")
    fleet.archived(sql)
    health = fleet.status()["health"]
    site = scratch.site("restored")
    site.port = args.port + 50
    restored = site.restore(scratch.url, f"--to-lsn={lsn}", read_only=True)
    rows = restored.said if restored.returncode else site.session()("SELECT id FROM t ORDER BY id")
verdict(rows != [(1,), (2,)], f"{strays} files in the bare mount point; {health}; the restore: {rows}")
