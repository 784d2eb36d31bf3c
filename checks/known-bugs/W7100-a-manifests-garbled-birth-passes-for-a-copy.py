"""Promised (docs/promises.md): the volume recovers by itself from a power cut with one disk dead. W622 kept that where the cut garbles times of birth.

Happens: the cut garbles the time of birth of each manifest, which the node had just synced, as Btrfs did on older kernels. Every sound folder
passes for a copy, and recovery waits for an operator. Here `debugfs` does the garbling, on ext4, so it needs root. The control garbles the journal's.
"""

import glob
import os
import subprocess
import tempfile
import time

from operator_rig import Fleet
from rig import args, until, verdict
from storage_rig import own_mounts


def run(*words: str) -> None:
    subprocess.run(words, check=True, capture_output=True)


own_mounts()
fleet = Fleet(databases=1, groups=2)
with tempfile.TemporaryDirectory() as images:
    image, data = f"{images}/disk", f"{fleet.dir}/data"
    os.mkdir(data)
    run("mkfs.ext4", "-I", "256", image, "2G")
    run("mount", "-o", "loop", image, data)
    with fleet:
        try:
            fleet.session().must("CREATE TABLE t AS SELECT g, repeat('x', 500) FROM generate_series(1, 30000) g")

            def has_flushed(name: str) -> bool:
                [manifest] = glob.glob(f"{fleet.data(name)}/*-manifest")
                return os.path.getmtime(manifest) > os.path.getmtime(f"{fleet.data(name)}/surroundings") + 0.5

            assert until(lambda: all(map(has_flushed, fleet.names("storage"))), 60)
            fleet.session().must("INSERT INTO t VALUES (0)")
            time.sleep(1)
            fleet.stop("etcd", *fleet.names())
            fleet.reboot(*fleet.names())
            files = glob.glob(f"*/*-{'journal' if args.control else 'manifest'}", root_dir=data)
            run("umount", data)
            for file in files:
                run("debugfs", "-w", "-R", f"set_inode_field /{file} crtime 20000101000000", image)
            run("mount", "-o", "loop", image, data)
            fleet.wipe("store-a1")
            fleet.start_all()
            is_open = fleet.writable(25)
            copies = sum("is a copy" in fleet.log(name) for name in fleet.names("storage"))
            verdict(not is_open, f"open: {is_open}; {copies} folders pass for copies; {fleet.problems()[:1]}")
        finally:
            fleet.stop("etcd", *fleet.names())
            run("umount", "--lazy", data)
