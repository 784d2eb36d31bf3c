"""Promised (docs/runbook.md, DiskFull): on nearly full disks inserts are refused, and a reserve is kept for DELETE and DDL.

Happens: the disks fill while there are standbys and the metadata store is away, so that none can be dropped. Small inserts are let into the reserve,
and use all of it. A DELETE of one row is then refused. The control has no standbys.
"""

import signal
import time

from rig import args, verdict
from storage_rig import SmallDisks, noise, own_mounts, within

own_mounts()
with SmallDisks(100, storage_nodes=9, groups=12, journal_mb=8, standbys="zone-out" if args.control else "always") as cluster:
    sql = cluster.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY, pad bytea)")
    sql.must(f"INSERT INTO t SELECT g, {noise('g', 16)} FROM generate_series(0, 19999) g")
    assert args.control or within(20, lambda: (it := cluster.status()["standbys"])["total"] == it["ready"] > 0)
    [store] = cluster.nodes("meta")
    cluster.signal(store, signal.SIGSTOP)
    rows, refusals = 20_000, 0
    while refusals < 300:
        if sql(f"INSERT INTO t SELECT g, {noise('g', 16)} FROM generate_series({rows}, {rows + 49}) g") == "ok":
            rows += 50
        else:
            refusals += 1
            time.sleep(0.02)
    answers = [sql(f"DELETE FROM t WHERE id = {row}") for row in range(5)]
    cluster.signal(store, signal.SIGCONT)
    verdict("53100" in answers, f"after {rows} rows, DELETEs of one row got {answers}; MB used of 100: {cluster.used_mb()}")
