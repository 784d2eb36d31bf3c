"""Promised (docs/runbook.md, for nearly full disks): small commits are refused only once the disks lack room.

Happens: a load that is too large is refused. The nodes then rewrite their segments over and over, though nothing was deleted, and the
files of those merges have payments refused with 53100 on disks that the volume fills by half. The control sends no such load.
"""

import collections
import random
import time

from rig import args, verdict
from storage_rig import SmallDisks, noise, own_mounts

own_mounts()

with SmallDisks(120, replicas=0, groups=2, journal_mb=8) as cluster:
    assert cluster.writable_within(20)
    session = cluster.session()
    session.must("CREATE TABLE accounts (id serial PRIMARY KEY, x bytea, n int DEFAULT 0); CREATE TABLE payments (id serial PRIMARY KEY, x bytea)")
    for part in range(58):
        session.must(f"INSERT INTO accounts (x) SELECT {noise(f'i + {part} * 1000', 30)} FROM generate_series(1, 1000) i")
    answers, before, most = collections.Counter[str](), max(cluster.used_mb()), 0
    for _ in range(7):
        if not args.control:
            assert session("INSERT INTO accounts (x) SELECT repeat('x', 1000)::bytea FROM generate_series(1, 50000)") == "53100"
        end = time.monotonic() + 10
        while time.monotonic() < end and answers["53100"] < 20:
            pay = f"INSERT INTO payments (x) SELECT {noise('random() * 1e9', 4)}; UPDATE accounts SET n = n + 1 WHERE id = {random.randint(1, 50000)}"
            answers[str(session(pay))] += 1
            most = max(most, *cluster.used_mb())
            time.sleep(0.01)
        if answers["53100"]:
            break
    verdict(answers["53100"], f"the payments' answers: {dict(answers)}; of 120 MB, a disk used {before} before them, and at most {most}")
