"""docs/runbook.md, MetadataLost: a running writer puts an emptied store back, "at the cost of one failover". "Mend the network".

The network splits three to three, and the replica claims the next epoch. The store is emptied, and the writer puts its own epoch back.
Once the network is mended, both refuse the store as an old copy, and there is no writer. In the control no replica runs during the split.
"""

import shutil

from recovery_rig import Networked, shell
from rig import args, until, verdict

with Networked(groups=1) as cluster:
    near, far = ["db-1", "store-a1", "store-a2", "store-b1"], ["db-2", "store-b2", "store-c1", "store-c2"]
    cluster.session().must("CREATE TABLE t (id int PRIMARY KEY)")
    if args.control:
        cluster.kill("db-2")
    cluster.cut(near, [*far, "meta"])
    assert args.control or until(lambda: "recovery waits for the cut" in cluster.log("db-2"), 30), "the replica made no claim"
    cluster.kill("meta")
    shutil.rmtree(f"{cluster.dir}/data/meta")
    for end in "saddr", "daddr":  # All reach the new store.
        shell("nft", "insert", "rule", "ip", "links", "forward", "ip", end, cluster.nodes["meta"]["ip"], "accept")
    cluster.start("meta")
    until(lambda: "has put the emptied" in cluster.log("db-1"), 15)
    cluster.mend()
    cluster.start("db-2")
    if until(lambda: cluster.status().get("health") == "healthy", 30):
        verdict(cluster.session()("INSERT INTO t VALUES (1)") != "ok", "the cluster has a writer")
    verdict(True, [problem["what"] for problem in cluster.status().get("problems", [])])
