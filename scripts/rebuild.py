#!/usr/bin/env python3
"""Times how long commits wait when a zone and a node are lost, against the disk's own rate.

The data is in three groups, the fewest that can be repaired unaided. The third zone is stopped before they
are filled, so that the disk holds four copies and not six. Each run makes a new cluster, kills a node that
has two segments, and times the next commit.
All nodes share one disk, so runs alternate: with the sources' files in the kernel's cache, as if they
were on other machines, and with those files evicted.
"""

import argparse
import contextlib
import math
import os
import re
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_rig import Testbed, output, series

ROW_BYTES = 896
ROWS_PER_INSERT = 25_000
LOADERS = 8
# One of psql's exit codes.
LOST_CONNECTION = 2
RANDOM_ROW = " || ".join(f"sha512((g * 16 + {part})::text::bytea)" for part in range(ROW_BYTES // 64))
# Flushes and copies count as over after this long without any. Merges are slow when there is no load,
# so they go on during the runs.
QUIET_SECONDS = 3


class Cluster(Testbed):
    def __init__(self, args, folder, shape="--groups 1", replicas=0, nodes=9):
        shape += f" --group-mb {max(4 * args.mb, 1024)} --storage-nodes {nodes} --replicas {replicas} --cache-mb 512"
        super().__init__(args.binary, Path(folder, "cluster"), args.port, shape.split())

    def sql(self, text):
        """With only four copies left, a disk that stalls makes the writer drop its clients. They try again."""
        deadline, retried = time.time() + 120, False
        while (answer := subprocess.run(["psql", self.dsn, "-XAtqc", text], text=True, capture_output=True)).returncode:
            if retried and re.search("duplicate key|already exists", answer.stderr):
                break  # The earlier try had committed.
            if answer.returncode != LOST_CONNECTION or time.time() > deadline:
                raise SystemExit(answer.stderr)
            retried = True
            time.sleep(0.05)
        return answer.stdout

    def storage(self, zones):
        return [it for it in self.members("storage") if it["zone"] in zones and it["up"]]

    def fullest_first(self, zone):
        """Ranks by bytes and not by segments, as the volume also keeps empty groups, which no commit waits for."""
        return sorted(self.storage(zone), key=lambda node: -total([node], "storage_live_bytes"))

    def layer_files(self):
        return list(self.dir.glob("data/*/*-layers-*"))

    def wait_until_quiet(self):
        written = None
        while written != (written := total(self.storage("ab"), 'storage_written_bytes_total{by="(?:flush|copy)"}')):
            time.sleep(QUIET_SECONDS)


def total(nodes, pattern):
    """Summed over the nodes, and over the series that the pattern matches."""
    return sum(value for node in nodes for name, value in series(node["http"]).items() if re.fullmatch(pattern, name))


def fill(cluster, megabytes):
    def load(loader):
        cluster.sql(f"CREATE TABLE ballast_{loader} (id bigint PRIMARY KEY, weight bytea)")
        for first in range(0, megabytes * 10**6 // ROW_BYTES // LOADERS, ROWS_PER_INSERT):
            start = loader * 10**10 + first
            rows = f"generate_series({start}::bigint, {start + ROWS_PER_INSERT - 1}) g"
            cluster.sql(f"INSERT INTO ballast_{loader} SELECT g, {RANDOM_ROW} FROM {rows}")

    cluster.sql("CREATE TABLE probe (at timestamptz)")
    with ThreadPoolExecutor(LOADERS) as pool:
        list(pool.map(load, range(LOADERS)))


def set_cached(files, cached):
    for path in files:
        # A merge may have removed it.
        with contextlib.suppress(FileNotFoundError), open(path, "rb", buffering=0) as file:
            while cached and file.read(8 << 20):
                pass
            if not cached:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def disk_rate(cluster, cached):
    """In MB/s: the better of two ways in which `dd` can make a durable copy of the largest file."""
    source, target, rates = cluster.dir / "dd-source", cluster.dir / "dd-target", []
    os.link(max(cluster.layer_files(), key=lambda path: path.stat().st_size), source)
    for way in ["oflag=direct"], []:
        set_cached([source], cached)
        began = time.time()
        output("dd", f"if={source}", f"of={target}", "bs=8M", "conv=fdatasync", "status=none", *way)
        rates.append(target.stat().st_size / (time.time() - began) / 1e6)
        target.unlink()
    source.unlink()
    return max(rates)


def donated(nodes):
    """In MB, for each node."""
    return [total([node], "storage_donated_bytes_total") / 1e6 for node in nodes]


def lose_a_node(cluster, cached, with_writer):
    disk = disk_rate(cluster, cached) if cluster.layer_files() else math.nan
    set_cached(cluster.layer_files(), cached)
    victim, *heirs = cluster.fullest_first("a")
    foretold = (cluster.status().get("zone_and_node") or {}).get("wait_seconds")
    copied = lambda: total(heirs, 'storage_written_bytes_total{by="copy"}') / 1e6
    sources = [node for node in cluster.storage("ab") if node["segments"] and node["name"] != victim["name"]]
    given = donated(sources)
    writer = [node for node in cluster.status()["nodes"] if with_writer and node["role"] == "writer"]
    before, killed, first_byte = copied(), time.time(), None
    cluster.kill([victim, *writer])
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(lambda: (cluster.sql("INSERT INTO probe VALUES (now())"), time.time())[1])
        while not commit.done():
            first_byte = first_byte or (time.time() if copied() > before else None)
            time.sleep(0.02)
    resumed, megabytes = commit.result(), copied() - before
    rate = megabytes / (resumed - (first_byte or killed))
    shares = " + ".join(f"{now - then:.0f}" for now, then in zip(donated(sources), given))
    print(f"{'cached' if cached else 'evicted'}: commits waited {resumed - killed:.2f} s (status said {foretold}); "
          f"first byte after {(first_byte or math.nan) - killed:.2f} s; "
          f"{megabytes:.0f} MB ({shares}) at {rate:.0f} MB/s, {rate / disk:.0%} of the disk's {disk:.0f}", flush=True)


def measure(args: argparse.Namespace, cached: bool) -> None:
    # Standbys start once the zone has been out for the grace.
    shape = f"--groups 3 --journal-mb 128 --repair-grace-s {5 if args.standbys else 100_000}"
    with (tempfile.TemporaryDirectory(prefix="ledgerline-rebuild-") as folder,
          Cluster(args, folder, shape, replicas=int(args.writer), nodes=18 if args.one_segment else 9) as cluster):
        cluster.kill(cluster.storage("c"))
        fill(cluster, 3 * args.mb)
        cluster.wait_until_quiet()
        while args.standbys and (status := cluster.status())["standbys"]["ready"] < 2 * status["groups"]["total"]:
            time.sleep(0.2)
        lose_a_node(cluster, cached, args.writer)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--mb", type=int, default=3000, help="each segment's size; the disk needs about 24 times this")
    parser.add_argument("--standbys", action="store_true", help="wait for standbys before the node is killed")
    parser.add_argument("--writer", action="store_true", help="kill the writer too")
    parser.add_argument("--one-segment", action="store_true", help="give each node one segment, so that one copy has the whole disk")
    parser.add_argument("--runs", type=int, default=4)
    parser.add_argument("--port", type=int, default=5440)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for run in range(args.runs):
        measure(args, cached=run % 2 == 0)


if __name__ == "__main__":
    main()
