"""Promised (docs/runbook.md, for nearly full disks): a node's segments move to nodes of its zone that have enough room, so that writes go on.

Happens: each time that the volume gains groups, they are put on the nearly full nodes, which have the fewest segments. All inserts then get 53100
until repair has moved those seats, though six disks are almost empty. In the control the small disks are as large as the others.
"""

import collections
import subprocess
import time

from rig import args, until, verdict
from storage_rig import SmallDisks, own_mounts

own_mounts()

with SmallDisks(400, storage_nodes=9, replicas=0, groups=6, group_mb=4, journal_mb=8) as cluster:
    assert cluster.writable_within(20)
    session = cluster.session()
    session.must("CREATE TABLE wide (x text); CREATE TABLE payments (id serial PRIMARY KEY)")
    load = "INSERT INTO wide SELECT repeat('x', 1000) FROM generate_series(1, 3000)"
    session.must(load)
    for node in cluster.nodes("storage"):
        if node["name"].endswith("1") and not args.control:
            subprocess.run(["mount", "-o", "remount,size=12m", node["data_dir"]], check=True)

    def pay_for(seconds: float) -> collections.Counter[str]:
        answers, end = collections.Counter[str](), time.monotonic() + seconds
        while time.monotonic() < end:
            answers[str(session("INSERT INTO payments DEFAULT VALUES"))] += 1
            time.sleep(0.02)
        return answers

    assert until(lambda: set(pay_for(5)) == {"ok"}, 30), "repair has not made room"
    answers = collections.Counter[str]()
    for _ in range(30):
        session(load)
        answers += pay_for(0.3)
    verdict(answers["53100"], f"the payments' answers: {dict(answers)}; the disks use {cluster.used_mb()} MB")
