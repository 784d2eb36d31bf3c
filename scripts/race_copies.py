#!/usr/bin/env python3
"""Races the ways of writing one urgent copy. A node reads its switches from /tmp/store-knobs as it starts."""
import argparse, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from rebuild import *

binary, mb, port, budget = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), time.time() + int(sys.argv[4])
args = argparse.Namespace(binary=binary, mb=mb, port=port)
with tempfile.TemporaryDirectory() as folder, Cluster(args, folder, "--groups 1 --repair-grace-s 100000", nodes=6) as cluster:
    cluster.kill(cluster.storage("c"))
    began = time.time()
    fill(cluster, mb)
    print(f"filled in {time.time() - began:.0f} s; largest file {max(it.stat().st_size for it in cluster.layer_files()) / 1e6:.0f} MB", flush=True)
    time.sleep(3)
    while time.time() < budget:
        print(f"dd {disk_rate(cluster, True):.0f}", end="; ")
        for knobs in ["rs", "s", "r", "-", "d"]:
            set_cached(cluster.layer_files(), True)
            Path("/tmp/store-knobs").write_text(knobs)
            node = cluster.storage("a")[:1]
            cluster.kill(node)
            cluster.wipe(node)
            os.sync()
            cluster.start(node)
            samples = []
            with ThreadPoolExecutor() as pool:
                commit = pool.submit(cluster.sql, "INSERT INTO probe VALUES (now())")
                while not commit.done():
                    with contextlib.suppress(OSError):
                        if not total(node, "storage_copies_total"):
                            samples.append((time.time(), total(node, 'storage_written_bytes_total{by="copy"}')))
                    time.sleep(0.01)
            (t0, b0), *_, (t1, b1) = [it for it in samples if it[1]]
            print(f"{knobs} {(b1 - b0) / 1e6 / (t1 - t0):.0f}", end=", ", flush=True)
            time.sleep(1.2)
        print(f"of {b1 / 1e6:.0f} MB", flush=True)
Path("/tmp/store-knobs").unlink()
