"""Promised (docs/runbook.md, for nearly full disks): "add storage nodes to every zone", to which segments spread by themselves.

Happens: where a segment is a fifth of a disk, each added node takes one and stays four fifths empty, and inserts stay refused.
The control adds nodes with disks of twice the size.
"""

import os
import subprocess
import time

from rig import args, until, verdict
from storage_rig import SmallDisks, noise, own_mounts

DISK_MB, MORE_MB = 120, 10
own_mounts()

with SmallDisks(DISK_MB, replicas=0, groups=3, journal_mb=8) as cluster:
    assert cluster.writable_within(20)
    session, loaded = cluster.session(), 0
    session.must("CREATE TABLE t (id serial PRIMARY KEY, x bytea)")

    def load_until(megabytes: int) -> bool:
        global loaded
        while loaded < megabytes:
            answer = session(f"INSERT INTO t (x) SELECT {noise(f'i + {loaded} * 1000', 30)} FROM generate_series(1, 1000) i")
            if answer != "ok":
                assert answer == "53100", answer
                return False
            loaded += 1
        return True

    for _ in range(4):
        assert not load_until(DISK_MB)
        time.sleep(1)
    for zone in "abc":
        folder, size = f"{cluster.dir}/data/store-{zone}3", DISK_MB * (2 if args.control else 1)
        os.mkdir(folder)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m,mode=700", "none", folder], check=True)
        cluster.mounts.append(folder)
        assert cluster.call("add", "storage", "--zone", zone).returncode == 0
    full_at = loaded
    fits = until(lambda: load_until(full_at + MORE_MB), 45, pause=1)
    verdict(not fits, f"{loaded - full_at} of {MORE_MB} MB more went in; the disks use {cluster.used_mb()} MB")
