"""Promised (docs/backups.md): "`down` waits up to 8 s for the archive to have every commit, and warns if it does not". The runbook's ArchiveGap
is raised when "an object of it has been lost".

Happens: the folder's mount fails over to a copy that is seconds old, and so has the leader's term. The leader goes on from a manifest that is
not there. `status` is healthy and `down` does not warn, but no later commit can be restored, as in B4. The control's mount comes back whole.
"""

import os
import shutil

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch:
    live, copy = scratch.site("live").create("--archive", scratch.url), scratch.site("copy")
    sql = live.session()
    sql.must("CREATE TABLE t AS SELECT 1 AS id")
    assert live.archived(sql)
    shutil.copytree(scratch.archive, f"{scratch.dir}/standby")
    sql.must("INSERT INTO t VALUES (2)")
    assert live.archived(sql)
    os.rename(scratch.archive, f"{scratch.dir}/primary")
    os.rename(f"{scratch.dir}/{'primary' if args.control else 'standby'}", scratch.archive)

    sql.must("INSERT INTO t VALUES (3)")
    live.archived(sql)
    health, warning = live.status()["health"], live.down().said
    restored = copy.restore(scratch.url, read_only=True)
    rows = restored.said if restored.returncode else copy.session()("SELECT count(*) FROM t")
verdict(rows != [(3,)] and not warning, f"status was {health}; down said {warning!r}; the restore: {rows}")
