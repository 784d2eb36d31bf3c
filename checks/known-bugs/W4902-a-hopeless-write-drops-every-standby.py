"""Promised (docs/operations.md): with `standbys = "always"`, commits resume about 3 s after the loss of a zone and a node, at any size.

Happens: the disks are a tenth full. One INSERT that is larger than a whole disk is refused, as it must be. But it first has every standby dropped,
which could never have made it fit, so all must be copied again. The control's INSERT is small.
"""

import time

from rig import args, verdict
from storage_rig import SmallDisks, noise, own_mounts, within

own_mounts()
with SmallDisks(200, storage_nodes=9, groups=12, journal_mb=8, standbys="always") as cluster:
    sql = cluster.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY, pad bytea)")
    sql.must(f"INSERT INTO t SELECT -g, {noise('g', 16)} FROM generate_series(1, 20000) g")
    assert within(20, lambda: (it := cluster.status()["standbys"])["total"] == it["ready"] > 0)
    before = cluster.status()["standbys"]
    answer = sql(f"INSERT INTO t SELECT g, convert_to(repeat('x', 1000), 'utf8') FROM generate_series(1, {250 if args.control else 250_000}) g")
    time.sleep(3)
    after = cluster.status()["standbys"]
    verdict(after["total"] < before["total"], f"the INSERT got {answer}; standbys {before}, then {after}; MB used of 200: {cluster.used_mb()}")
