"""docs/promises.md: "Commits go on without a zone".

Each zone has three storage nodes. Another file leaves one disk nearly full, and another zone is lost. Every insert gets 53100 from then on,
although that disk's two neighbours have room and could take its seats. The control kills the node too, and inserts resume.
"""
import time

from rig import args, until, verdict
from storage_rig import SmallDisks, own_mounts

own_mounts()
with SmallDisks(200, storage_nodes=9, replicas=0, groups=3, journal_mb=8, repair_grace_s=3, slow_grace_s=3, threads=2, storage_cache_mb=16) as cluster:
    payer, stores = cluster.session(), cluster.nodes("storage")
    payer.must("CREATE TABLE payments AS SELECT generate_series(1, 10000) AS id")
    crowded = stores[0]
    with open(f"{crowded['data_dir']}/other", "wb", buffering=0) as other:
        other.write(bytes((200 - cluster.used_mb()[0] - 10) << 20))
    assert until(lambda: "nearly full" in str(cluster.status()["problems"]), 10)
    time.sleep(8)
    payer.must("INSERT INTO payments VALUES (0)")
    for node in stores:
        if node["zone"] == stores[-1]["zone"] != crowded["zone"] or args.control and node is crowded:
            cluster.signal(node)
    time.sleep(5)
    until(lambda: payer("INSERT INTO payments VALUES (0)") == "ok", 30)
    answer = payer("INSERT INTO payments VALUES (0)")
    verdict(answer != "ok", f"an insert got {answer}; MB in use, of 200 on each disk: {cluster.used_mb()}")
