#!/usr/bin/env python3
"""Measures a standby region on this machine: its lag under load, its cost to the source, and promotion.

Usage: scripts/measure_region.py BINARY FOLDER [--rate 60000] [--seconds 30] [--away 300]
"""

import argparse
import json
import re
import subprocess
import time
import urllib.request
from pathlib import Path


class Cluster:
    def __init__(self, binary: str, folder: Path, port: int) -> None:
        self.binary, self.folder = binary, folder
        self.archive = f"file://{folder}-archive"
        self.shape = f"--port {port} --archive {self.archive} --storage-nodes 6 --replicas 1"

    def command(self, words: str) -> list[str]:
        return [self.binary, *words.split(), "--dir", str(self.folder)]

    def run(self, words: str) -> str:
        return subprocess.run(self.command(words), check=True, stdout=subprocess.PIPE, text=True).stdout

    def timed(self, words: str) -> None:
        began = time.monotonic()
        said = self.run(words).splitlines()[0]
        print(f"{words.split(' --from')[0]}: {time.monotonic() - began:.2f} s. {said}", flush=True)

    def metrics_url(self) -> str:
        nodes = json.loads(self.run("status --json"))["nodes"]
        return next(f"{it['http']}metrics" for it in nodes if it["role"] == "writer")


def metric(url: str, name: str) -> float:
    with urllib.request.urlopen(url) as reply:
        found = re.search(rf"^ledgerline_{name} (\S+)", reply.read().decode(), re.MULTILINE)
    if found is None:
        raise SystemExit(f"{url} has no {name}")
    return float(found[1])


def pay(source: Cluster, args: argparse.Namespace, seconds: int) -> subprocess.Popen[str]:
    words = f"bench --quiet --rate {args.rate} --seconds {seconds} --clients 64 --pipeline 32"
    return subprocess.Popen(source.command(words), stdout=subprocess.PIPE, text=True)


def measure(west: Cluster, east: Cluster, args: argparse.Namespace) -> None:
    west.run(f"up --detach {west.shape}")
    west.run(f"bench --quiet --seconds 0 --riders {args.riders}")
    print("Without a standby:", pay(west, args, args.seconds).communicate()[0], flush=True)

    east.timed(f"restore --from {west.archive} --follow {east.shape}")
    url, lags = east.metrics_url(), []
    load = pay(west, args, args.seconds)
    time.sleep(2)
    cpu, end = metric(url, "process_cpu_microseconds_total"), time.monotonic() + args.seconds - 2
    while time.monotonic() < end:
        lags.append(metric(url, "region_lag_seconds"))
        time.sleep(0.05)
    cores = (metric(url, "process_cpu_microseconds_total") - cpu) / 1e6 / (args.seconds - 2)
    print("With a standby:", load.communicate()[0])
    lags.sort()
    shown = [f"{name} {lags[int(share * (len(lags) - 1))]:.2f} s" for name, share in [("p50", 0.5), ("p99", 0.99), ("max", 1)]]
    print(f"Lag: {', '.join(shown)}. The standby's leader took {cores:.2f} cores.", flush=True)

    if args.away:
        east.run("down")
        pay(west, args, args.away).communicate()
        began = time.monotonic()
        east.run("up --detach")
        url = east.metrics_url()
        while not 0 < metric(url, "region_lag_seconds") < 5:
            time.sleep(0.1)
        print(f"It caught up with {args.away} s of payments in {time.monotonic() - began:.1f} s.")

    east.timed("promote --planned")
    west.timed(f"rejoin --from {east.archive}")
    west.run("status --wait 60")
    east.run("down")
    west.timed("promote")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("folder", type=Path, help="an empty one, which is left for you to delete")
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--riders", type=int, default=1_000_000)
    parser.add_argument("--away", type=int, default=0, help="then stop the standby for so many seconds of load")
    parser.add_argument("--port", type=int, default=16_400)
    args = parser.parse_args()
    west = Cluster(args.binary, args.folder.resolve() / "west", args.port)
    east = Cluster(args.binary, args.folder.resolve() / "east", args.port + 200)
    try:
        measure(west, east, args)
    finally:
        for cluster in (east, west):
            subprocess.run(cluster.command("down"), check=False)


if __name__ == "__main__":
    main()
