"""A storage node that hears the writer but cannot dial the other storage nodes never catches up, and is never replaced.

Promised (checks/PROMISES.md, 41): after the loss of a zone and a node, commits resume once repair has made a fourth copy.
What happens: store-a1 misses a second of log, and cannot fetch it. It answers the writer, so it counts as up and keeps its seats.
When zone c is lost, commits stop for good, though zone a has spare nodes with standbys that are ready.
The control kills store-a1 outright in place of the one-way fault, and commits resume within seconds. It needs root.
"""
import threading
import time

from recovery_rig import Networked, until
from rig import Answer, args, verdict

with Networked(stores=12, groups=12, repair_grace_s=3, slow_grace_s=5) as cluster:
    session = cluster.session()
    session.must("CREATE TABLE wide (id bigserial PRIMARY KEY, x text)")
    everywhere = "INSERT INTO wide (x) SELECT repeat(md5(i::text), 8) FROM generate_series(1, 30000) i"  # touches every group
    session.must(everywhere)
    cluster.kill("store-a1")
    if args.control:
        cluster.kill(*(name for name in cluster.names("storage") if "-c" in name))
    else:
        cluster.forbid_dialling(["store-a1"], cluster.names("storage"))
        session.must(everywhere)
        cluster.start("store-a1")
        time.sleep(12)  # beyond both graces
        cluster.kill(*(name for name in cluster.names("storage") if "-c" in name))
    began = time.monotonic()
    answer: list[Answer] = []
    threading.Thread(target=lambda: answer.append(session(everywhere)), daemon=True).start()
    got = list(until(lambda: answer, 45) or [])
    waited, problems = time.monotonic() - began, cluster.status()["problems"]
verdict(got != ["ok"], f"the insert gave {got or 'no answer'} after {waited:.0f} s; status: {[it['what'] for it in problems][:1]}")
