"""Pays at a steady rate for a long time, and samples every node's memory and metrics. Needs no root.

Nine storage nodes, etcd, an archive and a slot's consumer run undisturbed for --minutes. A zone, one more node and the writer are then
killed under the same load. At the end the ledger, the stream and a restore must agree. Caches and journals are small, so that they fill early."""

import argparse
import json
import os
import signal
import struct
import subprocess
import sys
import threading
import time
from contextlib import closing, suppress
from pathlib import Path
from select import select
from typing import Any

import psycopg

import psycopg2
import psycopg2.extras

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
from cluster_rig import Children, LocalCluster, Ports, etcd_command, series, until

TOTALS = "SELECT count(*), sum(id), sum(fare) FROM payments"
FAULT_SECONDS = 150


class Consumer(threading.Thread):
    """Keeps the totals of the streamed payments."""

    def __init__(self, dsn: str) -> None:
        super().__init__(daemon=True)
        self.dsn, self.position, self.totals = dsn, 0, (0, 0, 0)

    def run(self) -> None:
        while True:
            with suppress(psycopg2.Error), closing(psycopg2.connect(self.dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection)) as link:
                self.follow(link.cursor())
            time.sleep(0.5)

    def follow(self, cursor: psycopg2.extras.ReplicationCursor) -> None:
        cursor.start_replication("feed", options=dict(proto_version="1", publication_names="paid"), status_interval=1)
        totals = self.totals
        while True:
            if (message := cursor.read_message()) is None:
                select([cursor], [], [], 0.2)
            elif (data := message.payload)[:1] == b"I":
                at, values = 8, []
                for _ in range(4):
                    size = struct.unpack_from(">I", data, at + 1)[0]
                    values.append(int(data[at + 5 : at + 5 + size]))
                    at += 5 + size
                totals = totals[0] + 1, totals[1] + values[0], totals[2] + values[3]
            elif data[:1] == b"C":
                if (end := struct.unpack_from(">Q", data, 10)[0]) > self.position:
                    self.position, self.totals = end, totals
                totals = self.totals
                cursor.send_feedback(flush_lsn=end)


def sample(node: dict[str, Any]) -> dict[str, float]:
    figures = {name: value for name, value in series(node["http"], timeout=5).items() if "_bucket" not in name}
    process = Path(f"/proc/{node['pid']}")
    counts = {"files": len(os.listdir(process / "fd")), "threads": len(os.listdir(process / "task"))}
    return figures | counts


def totals_of(dsn: str) -> tuple[int, ...]:
    with psycopg.connect(dsn) as link:
        return tuple(map(int, link.execute(TOTALS).fetchall()[0]))


def soak(args: argparse.Namespace, cluster: LocalCluster, copy: LocalCluster) -> bool:
    archive = f"file://{Path.cwd()}/archive"
    sizes = [f"--{name}-mb={args.cache_mb}" for name in ("journal", "storage-cache", "cache")]
    shape = f"--no-tls --threads=3 --port={args.port} --etcd={Ports(args.port).etcd_url} --archive-retention=10m".split()
    cluster.up(*shape, *sizes, "--archive", archive)
    cluster.run("bench", "--riders=50000", "--seconds=0")
    dsn, nodes = cluster.status()["dsn"], [node for node in cluster.members() if node["role"] in ("writer", "replica", "storage")]
    with psycopg.connect(dsn, autocommit=True) as link:
        link.execute("CREATE PUBLICATION paid FOR TABLE payments")
        link.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    consumer = Consumer(dsn)
    consumer.start()
    load = f"-q -j2 -c32 --lookup-clients=12 -R{args.rate} --lookup-rate={args.rate} -T{args.minutes * 60 + FAULT_SECONDS} --json=bench.json"
    bench = subprocess.Popen(cluster.command_line("bench", *load.split()))
    try:
        start = time.monotonic()
        with open("samples.jsonl", "w", buffering=1) as samples:
            for tick in range(args.minutes * 4 + 1):
                time.sleep(max(0, start + 15 * tick - time.monotonic()))
                now = cluster.status()
                row = dict(minute=tick / 4, load=os.getloadavg()[0], streamed=consumer.totals[0], problems=now["problems"], archive=now["archive"])
                print(json.dumps(row | {"epoch": now["epoch"], "nodes": {node["name"]: sample(node) for node in nodes}}), file=samples)
        for zone, other in ("a", "store-b1"), ("c", "store-a2"):
            lost = [node for node in cluster.members() if node.get("zone") == zone or node["name"] == other or node["role"] == "writer"]
            cluster.signal(signal.SIGKILL, lost)
            time.sleep(45)
            print(f"45 s without zone {zone} and {other}: writable is {cluster.status()['writable']}", flush=True)
            for node in lost:
                cluster.start(node["name"])
            time.sleep(20)
        is_sound = bench.wait(300) == 0
    finally:
        bench.kill()
    cluster.run("status", "--wait=120")
    cluster.run("verify")
    print(cluster.run("backups", "--verify"))
    ledger = totals_of(dsn)
    until(lambda: consumer.totals == ledger, 60, pause=1)
    copy.run("restore", "--from", archive, "--read-only", f"--port={args.port + 50}", "--cache-mb=64")
    restored = totals_of(copy.status()["dsn"])
    print(f"payments, and the sums of their ids and fares: ledger {ledger}, stream {consumer.totals}, restore {restored}")
    return is_sound and ledger == consumer.totals == restored


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, type=os.path.abspath)
    parser.add_argument("--out", required=True, type=Path, help="a folder that does not exist yet; gets samples.jsonl and bench.json")
    parser.add_argument("--port", type=int, required=True, help="the first of 100")
    parser.add_argument("--minutes", type=int, default=36)
    parser.add_argument("--rate", type=int, default=1300, help="payments a second, and as many look-ups")
    parser.add_argument("--cache-mb", type=int, default=16, help="each cache and journal")
    args = parser.parse_args()
    args.out.mkdir(parents=True)
    os.chdir(args.out)
    ports, children = Ports(args.port), Children()
    cluster, copy = LocalCluster(args.binary, "cluster"), LocalCluster(args.binary, "restored")
    children.spawn("etcd", etcd_command("default", "etcd", ports.etcd_url, {"default": ports.etcd_peer_url}), Path("etcd.log"))
    try:
        time.sleep(2)
        is_sound = soak(args, cluster, copy)
    finally:
        copy.down()
        cluster.down()
        children.stop(["etcd"])
    print("ok" if is_sound else "BROKEN")
    sys.exit(not is_sound)


if __name__ == "__main__":
    main()
