#!/usr/bin/env python3
"""Measures a standby region and clones on this machine: the lag under load, their cost to the source, and their times.

Usage: scripts/measure_region.py BINARY FOLDER [--rate 60000] [--seconds 30] [--away 300]
       scripts/measure_region.py BINARY FOLDER --clones 1000000 10000000

The second form only times clones, of a ledger with each number of riders.

Both archives are in a local S3 server that stands for the standby's region. The source reaches it through a delay.
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import subprocess
import threading
import time
from pathlib import Path

from cluster_rig import ROOT, LocalCluster, series

S3_SERVER = ROOT / "target/s3/versitygw"
CREDENTIALS = {
    "AWS_ACCESS_KEY_ID": "measure",
    "AWS_SECRET_ACCESS_KEY": "not-a-secret",
    "AWS_REGION": "us-east-1",
    "NO_PROXY": "127.0.0.1",
}


async def delay(port: int, target: int, round_trip: float) -> None:
    """Passes connections on to the target, each way half a round trip late."""

    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(ConnectionError):
            while data := await reader.read(1 << 20):
                loop.call_later(round_trip / 2, writer.write, data)
        loop.call_later(round_trip, writer.close)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        back, onward = await asyncio.open_connection("127.0.0.1", target)
        await asyncio.gather(carry(reader, onward), carry(back, writer))

    await (await asyncio.start_server(serve, "127.0.0.1", port, limit=1 << 20)).serve_forever()


class Cluster(LocalCluster):
    def __init__(self, binary: str, folder: Path, port: int, store_ports: tuple[int, int]) -> None:
        """The cluster reaches the store at the first of its ports, and the other region at the second."""
        super().__init__(binary, folder)
        self.port = port
        own, self.archive = (f"s3://backups/{folder.name}?endpoint=http://127.0.0.1:{it}" for it in store_ports)
        self.shape = f"--port {port} --archive {own} --storage-nodes 6 --replicas 1"

    def timed(self, words: str) -> None:
        began = time.monotonic()
        said = self.run(*words.split()).splitlines()[0]
        print(f"{words.split(' --from')[0]}: {time.monotonic() - began:.2f} s. {said}", flush=True)

    def writer_url(self) -> str:
        return self.members("writer")[0]["http"]


def stored_bytes(folder: Path) -> int:
    total = 0
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def make_clone(parent: Cluster, clone: Cluster, moment: str = "") -> None:
    clone.timed(f"clone --from {parent.archive} {moment} --port {clone.port} --storage-nodes 6 --replicas 1")


def discard(clone: Cluster) -> None:
    clone.down()
    shutil.rmtree(clone.dir)


def measure_clones(west: Cluster, clone: Cluster, args: argparse.Namespace) -> None:
    """Clones the parent while it is idle, while it takes payments, and as of a moment that is archived."""
    for riders in args.clones:
        west.up(*west.shape.split())
        west.run("bench", "--quiet", "--seconds", 0, "--riders", riders)
        west.run("status", "--wait", 60)
        while not west.status()["archive"]["lag_ms"] < 5000:
            time.sleep(1)
        west.run("snapshot", "create", "loaded")
        print(f"{riders} riders:", flush=True)
        for case, moment in [("As of a snapshot", "--snapshot loaded"), ("Idle", ""), ("Busy", "")]:
            load = pay(west, args, 10) if case == "Busy" else None
            time.sleep(2)
            print(f"  {case}, ", end="")
            make_clone(west, clone, moment)
            own, parents = (stored_bytes(it.dir / "data") for it in (clone, west))
            print(f"    It stores {own / 1e6:.2f} MB, and its parent {parents / 1e6:.0f} MB: {own / parents:.3%}.")
            if load:
                load.communicate()
                print("    Payments on the clone:", pay(clone, args, 5).communicate()[0], flush=True)
            discard(clone)
        discard(west)
        shutil.rmtree(args.folder / "s3/backups" / west.dir.name)


def metric(url: str, name: str) -> float:
    return series(url)[name]


def pay(source: Cluster, args: argparse.Namespace, seconds: int) -> subprocess.Popen[str]:
    words = f"bench --quiet --rate {args.rate} --seconds {seconds} --clients 64 --pipeline 32"
    return subprocess.Popen(source.command_line(*words.split()), stdout=subprocess.PIPE, text=True)


def measure(west: Cluster, east: Cluster, clone: Cluster, args: argparse.Namespace) -> None:
    west.up(*west.shape.split())
    west.run("bench", "--quiet", "--seconds", 0, "--riders", args.riders)
    print("Without a standby:", pay(west, args, args.seconds).communicate()[0], flush=True)

    # The clone pays a little, so that it reads from the archive without taking the source's cores.
    make_clone(west, clone)
    beside = pay(clone, argparse.Namespace(rate=args.clone_rate), args.seconds)
    print("With a clone:", pay(west, args, args.seconds).communicate()[0], flush=True)
    print("The clone itself:", beside.communicate()[0], flush=True)
    discard(clone)

    east.timed(f"restore --from {west.archive} --follow {east.shape}")
    url, source_url, lags, archive_lags = east.writer_url(), west.writer_url(), [], []
    load = pay(west, args, args.seconds)
    time.sleep(2)
    cpu, end = metric(url, "process_cpu_microseconds_total"), time.monotonic() + args.seconds - 2
    while time.monotonic() < end:
        lags.append(metric(url, "region_lag_seconds"))
        archive_lags.append(metric(source_url, "archive_lag_milliseconds") / 1000)
        time.sleep(0.05)
    cores = (metric(url, "process_cpu_microseconds_total") - cpu) / 1e6 / (args.seconds - 2)
    print("With a standby:", load.communicate()[0])
    lags.sort()
    shown = [f"{name} {lags[int(share * (len(lags) - 1))]:.2f} s" for name, share in [("p50", 0.5), ("p99", 0.99), ("max", 1)]]
    print(f"Lag: {', '.join(shown)}. The standby's leader took {cores:.2f} cores.", flush=True)
    print(f"The archive's own lag: p50 {sorted(archive_lags)[len(lags) // 2]:.2f} s, max {max(archive_lags):.2f} s.")

    if args.away:
        east.down()
        pay(west, args, args.away).communicate()
        began = time.monotonic()
        east.up()
        url = east.writer_url()
        while not 0 < metric(url, "region_lag_seconds") < 5:
            time.sleep(0.1)
        print(f"It caught up with {args.away} s of payments in {time.monotonic() - began:.1f} s.")

    east.timed("promote --planned")
    west.timed(f"rejoin --from {east.archive}")
    west.run("status", "--wait", 60)
    east.down()
    west.timed("promote --accept-loss")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("folder", type=Path, help="an empty one, which is left for you to delete")
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--riders", type=int, default=1_000_000)
    parser.add_argument("--away", type=int, default=0, help="then stop the standby for so many seconds of load")
    parser.add_argument("--clone-rate", type=int, default=500, help="payments a second on the clone, beside the source's")
    parser.add_argument("--clones", type=int, nargs="+", metavar="RIDERS")
    parser.add_argument("--round-trip-ms", type=float, default=70)
    parser.add_argument("--port", type=int, default=16_400)
    args = parser.parse_args()
    folder, near, far = args.folder.resolve(), args.port + 400, args.port + 401
    for name in ("s3/backups", "sidecar"):
        (folder / name).mkdir(parents=True)
    os.environ.update(CREDENTIALS)
    keys = ["--access", CREDENTIALS["AWS_ACCESS_KEY_ID"], "--secret", CREDENTIALS["AWS_SECRET_ACCESS_KEY"]]
    place = f"--port 127.0.0.1:{near} --quiet --keep-alive posix --sidecar {folder}/sidecar {folder}/s3"
    store = subprocess.Popen([S3_SERVER, *keys, *place.split()], stdout=subprocess.DEVNULL)
    threading.Thread(target=asyncio.run, args=[delay(far, near, args.round_trip_ms / 1000)], daemon=True).start()
    time.sleep(1)
    west = Cluster(args.binary, folder / "west", args.port, (far, near))
    east = Cluster(args.binary, folder / "east", args.port + 200, (near, far))
    clone = Cluster(args.binary, folder / "clone", args.port - 200, (near, far))
    try:
        if args.clones:
            measure_clones(west, clone, args)
        else:
            measure(west, east, clone, args)
    finally:
        for cluster in (clone, east, west):
            cluster.down()
        store.terminate()


if __name__ == "__main__":
    main()
