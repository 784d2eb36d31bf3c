#!/usr/bin/env python3
"""Faults under Farepath's payments on one machine: the figures of journal/failover.md and repair.md.

Starts a cluster, fills its volume, and then for each scenario pays at a fixed rate while the fault
strikes, checks the payments against those acknowledged, and prints a line. The default size needs
some 50 GB of disk.

    scripts/faults.py kill pause switchover
    scripts/faults.py --save figures healthy slow-disks zone-dies zone-silent zone-and-node
    scripts/faults.py --replicas 15 healthy
    for mb in 1000 4000; do scripts/faults.py --dir kept --volume-mb $mb kill; done

A stall is the longest time in which no client had a payment acknowledged. A wait counts from when
the payment was due, so the backlog after a stall shows in the percentiles.
"""

import argparse
import json
import math
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmark import FAREPATH, ROOT, Ledgerline, output

WARMUP = 5
MOST_RATE = 60_000
PATIENCE = 600
# A second counts as back to normal once the backlog is gone too.
CAUGHT_UP_P99_MS = 100
BALLAST_ROWS = 100_000
BALLAST_ROW = " || ".join(f"sha512((g * 16 + {part})::text::bytea)" for part in range(14))


def until(what, condition):
    deadline = time.time() + PATIENCE
    while not (found := condition()):
        if time.time() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.25)
    return found


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def metric(nodes, name):
    """Summed over the nodes."""
    pages = (urllib.request.build_opener(urllib.request.ProxyHandler({})).open(node["http"] + "metrics").read().decode() for node in nodes)
    return sum(float(page.split(f"\nledgerline_{name} ")[1].split()[0]) for page in pages)


class Cluster(Ledgerline):
    def run(self, *command):
        return output(self.binary, *command, "--dir", self.folder)

    def sql(self, text, dsn=None):
        return output("psql", dsn or self.dsn, "-XAtqc", "SET client_min_messages = warning", "-c", text).strip()

    def nodes(self, role, zone=None):
        return [node for node in self.status()["nodes"] if node["role"] == role and zone in (None, node["zone"])]

    def until_healthy(self):
        until("the cluster is healthy", lambda: (it := self.status())["health"] == "healthy" and not it["repair"])

    def volume_mb(self):
        return metric(self.nodes("storage"), "storage_layer_file_bytes") / 6 / 1e6

    def fill(self, riders, volume_mb):
        """Farepath's riders, and then rows that do not compress, until a copy of the volume is that large."""
        self.dsn = self.start()
        self.run("bench", "--quiet", "--riders", riders, "--seconds", 0)
        self.sql("CREATE TABLE IF NOT EXISTS ballast (id bigint PRIMARY KEY, weight bytea)")
        while self.volume_mb() < volume_mb:
            last = int(self.sql("SELECT id FROM ballast ORDER BY id DESC LIMIT 1") or 0)
            self.sql(f"INSERT INTO ballast SELECT g, {BALLAST_ROW} FROM generate_series({last} + 1::bigint, {last + BALLAST_ROWS}) g")

    def warm(self):
        """As in a cluster that has run for a while, every database node has the pages that payments change."""
        self.until_healthy()
        with ThreadPoolExecutor() as pool:
            scan = "SELECT sum(balance) FROM accounts; SELECT count(*) FROM entries"
            list(pool.map(lambda node: self.sql(scan, node["dsn"]), self.nodes("writer") + self.nodes("replica")))

    def signal(self, nodes, number):
        for node in nodes:
            os.kill(node["pid"], number)

    def revive(self, nodes):
        """All at once, as machines that regain power would."""
        starts = [subprocess.Popen([self.binary, "start", node["name"], "--dir", self.folder]) for node in nodes]
        if any([start.wait() for start in starts]):
            sys.exit("a node did not start")

    def lose_disks(self, nodes):
        for node in nodes:
            shutil.rmtree(node["data_dir"])


class Payments:
    """Load for as long as its `with` block. The overall figures leave out the warm-up before the block."""

    def __init__(self, cluster, args, watch_replicas=True):
        self.start = int(time.time()) + 3
        self.begins, self.marks = self.start + WARMUP, {}
        options = f"--start-at {self.start} --warmup {WARMUP} --seconds 3600 --clients {args.clients} --pipeline {args.pipeline}"
        options += f" --rate {args.rate}" if args.rate else ""
        options += f" --lag --lookup-rate {args.lookups} --lookup-clients 30" if watch_replicas else ""
        command = [cluster.binary, "bench", "--dir", cluster.folder, *f"--quiet --json - --check payments {options}".split()]
        self.process = subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        sleep_until(self.begins)

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        self.process.send_signal(signal.SIGKILL if failure else signal.SIGINT)
        text, remarks = self.process.communicate()
        if failure:
            return
        if self.process.returncode:
            sys.exit(f"the load failed:\n{remarks[-2000:]}")
        self.report = json.loads(text) | {"marks": self.marks}

    def mark(self, name):
        self.marks[name] = round(time.time() - self.start, 2)
        return self.marks[name]

    def mark_next_second(self, name):
        """So that the timeline's seconds count from the fault."""
        sleep_until(math.ceil(time.time()))
        return round(self.mark(name))

    def seconds(self, first=WARMUP, last=None, kind="payments"):
        return [second[kind] for second in self.report["timeline"][first:last]]

    def stall(self, first=WARMUP, last=None):
        return max(second["longest_stall_ms"] for second in self.seconds(first, last)) / 1e3

    def summary(self):
        overall, seconds = self.report["overall"], self.seconds()
        line = "{per_second:.0f}/s p50 {p50_ms:.1f} p99 {p99_ms:.1f} stall {longest_stall_ms:.0f} ms".format(**overall["payments"])
        line += f"; worst second {min(it['done'] for it in seconds)}/s p99 {max(it['p99_ms'] for it in seconds):.0f}"
        if overall["lag"]:
            line += "; lag p99 {p99_ms:.1f} max {max_ms:.0f}".format(**overall["lag"])
            line += "; look-ups p99 {p99_ms:.1f} refused {refused}".format(**overall["lookups"])
        return line


def failover(cluster, args, strike, mend):
    """Each trial strikes the writer of a healthy cluster."""
    trials, recoveries = [], []
    with Payments(cluster, args, watch_replicas=False) as load:
        for trial in range(args.trials):
            writer = cluster.nodes("writer")
            struck = load.mark_next_second(f"trial {trial + 1}")
            strike(writer)
            sleep_until(load.start + struck + args.trial_seconds)
            trials.append((struck, struck + args.trial_seconds))
            events = cluster.status()["events"]
            claimed, opened = (max(it["unix_ms"] for it in events if text in it["text"]) for text in ("claimed epoch", "is the writer of"))
            recoveries.append((opened - claimed) / 1e3)
            mend(writer)
            cluster.until_healthy()

    def seconds_until(first, last, good):
        """Whole seconds from the fault to the end of the last bad one; infinite if the trial ended in one."""
        bad = [at + 1 for at, second in enumerate(load.seconds(first, last)) if not good(second)]
        return math.inf if last - first in bad else max(bad, default=0)

    figures = {
        "next commit": [load.stall(*trial) for trial in trials],
        "claim to open": recoveries,
        "90% of the rate": [seconds_until(*trial, lambda it: it["done"] >= 0.9 * args.rate) for trial in trials],
        "backlog gone": [seconds_until(*trial, lambda it: it["done"] and it["p99_ms"] < CAUGHT_UP_P99_MS) for trial in trials],
    }
    load.report["trials"] = {name: [None if it == math.inf else it for it in each] for name, each in figures.items()}
    yield "", load, "; ".join(f"{name} {statistics.median(each):.3g} s, worst {max(each):.3g}" for name, each in figures.items())


def kill(cluster, args):
    return failover(cluster, args, lambda writer: cluster.signal(writer, signal.SIGKILL), cluster.revive)


def pause(cluster, args):
    return failover(cluster, args, lambda writer: cluster.signal(writer, signal.SIGSTOP), lambda writer: cluster.signal(writer, signal.SIGCONT))


def switchover(cluster, args):
    return failover(cluster, args, lambda _: cluster.run("switchover"), lambda _: None)


def endure(cluster, args, strike, mend):
    with Payments(cluster, args) as load:
        load.mark("fault")
        strike()
        time.sleep(args.seconds)
    mend()
    yield "", load, load.summary()


def healthy(cluster, args):
    return endure(cluster, args, lambda: None, lambda: None)


def slow_disks(cluster, args):
    """In two zones, so that some groups have both and need all four of their other copies."""
    flags = [Path(cluster.nodes("storage", zone)[0]["data_dir"] + ".slow") for zone in "ab"]
    return endure(cluster, args, lambda: [flag.touch() for flag in flags], lambda: [flag.unlink() for flag in flags])


def zone_dies(cluster, args):
    zone = cluster.nodes("storage", "c")
    return endure(cluster, args, lambda: cluster.signal(zone, signal.SIGKILL), lambda: cluster.revive(zone))


def zone_silent(cluster, args):
    zone = cluster.nodes("storage", "c")
    return endure(cluster, args, lambda: cluster.signal(zone, signal.SIGSTOP), lambda: cluster.signal(zone, signal.SIGCONT))


def zone_and_node(cluster, args, writer=()):
    """The disks are gone. The single node is replaced between the two runs, and the zone in the second."""
    zone, node = cluster.nodes("storage", "c"), cluster.nodes("storage", "a")[:1]
    with Payments(cluster, args) as load:
        load.mark("fault")
        cluster.signal([*zone, *node, *writer], signal.SIGKILL)
        time.sleep(2)
        until("commits resume", lambda: cluster.status()["writable"])
        sleep_until(max(load.begins + args.seconds, time.time() + WARMUP))
    yield "", load, f"commits resumed after {load.stall():.1f} s; {load.summary()}"

    cluster.lose_disks(zone + node)
    cluster.revive([*node, *writer])
    time.sleep(2)
    until("the single node has its share", lambda: not any("arriving" in it["summary"] for it in cluster.nodes("storage", "a")))
    with Payments(cluster, args) as load:
        returned = load.mark("zone returns empty")
        cluster.revive(zone)
        until("every group has six copies", lambda: list(cluster.status()["groups"]["by_copies"]) == ["6"])
        took = load.mark("six copies") - returned
        rebuilt = cluster.nodes("storage", "c")
    segments, megabytes = sum(it["segments"] for it in rebuilt), metric(rebuilt, 'storage_written_bytes_total{by="copy"}') / 1e6
    yield "-rebuild", load, f"{segments} segments, {megabytes:.0f} MB in {took:.1f} s, {megabytes / took:.0f} MB/s; {load.summary()}"


def zone_node_and_writer(cluster, args):
    return zone_and_node(cluster, args, cluster.nodes("writer"))


def too_few_copies(cluster, args):
    """Recovery reaches one empty disk, and a zone that missed the last commits."""
    behind, others, writer = cluster.nodes("storage", "a"), cluster.nodes("storage", "b") + cluster.nodes("storage", "c"), cluster.nodes("writer")
    with Payments(cluster, args) as load:
        cluster.signal(behind, signal.SIGKILL)
        time.sleep(2)
        load.mark("fault")
        cluster.signal(others + writer, signal.SIGKILL)
        cluster.lose_disks(others[:1])
        cluster.revive(behind + others[:1] + writer)
        time.sleep(WARMUP)
        status = cluster.status()
        if status["writable"]:
            sys.exit("the volume opened on too few copies")
        returned = load.mark("the others return")
        cluster.revive(others[1:])
        until("commits resume", lambda: cluster.status()["writable"])
        took = load.mark("writable") - returned
        time.sleep(WARMUP)
    yield "", load, f"it waited (\"{status['problems'][0]['what'][:60]}...\"), and opened {took:.1f} s after the others were started"


def all_die(cluster, args):
    """Unlike a power cut, this keeps what the kernel had not yet written. The simulator loses that too."""
    nodes = cluster.status()["nodes"]
    with Payments(cluster, args) as load:
        load.mark("fault")
        cluster.signal(nodes, signal.SIGKILL)
        cluster.revive(nodes)
        until("commits resume", lambda: cluster.status()["writable"])
        time.sleep(2 * WARMUP)
    yield "", load, f"commits resumed after {load.stall():.1f} s"


SCENARIOS = {it.__name__.replace("_", "-"): it for it in (
    kill, pause, switchover, healthy, slow_disks, zone_dies, zone_silent, zone_and_node, zone_node_and_writer, too_few_copies, all_die)}


def save(folder, name, report):
    Path(folder, f"{name}.json").write_text(json.dumps(report))
    rows = ["second,payments,p99_ms,event"]
    for second in report["timeline"]:
        events = " ".join(event for event, at in report["marks"].items() if int(at) + 1 == second["until"])
        rows.append("{},{done},{p99_ms:.1f},{}".format(second["until"], events, **second["payments"]))
    Path(folder, f"{name}.csv").write_text("\n".join(rows) + "\n")


def measure(cluster, args):
    cluster.fill(args.riders, args.volume_mb)
    if not args.rate:
        cluster.warm()
        with Payments(cluster, args) as load:
            time.sleep(WARMUP)
        peak = load.report["overall"]["payments"]["per_second"]
        args.rate = min(MOST_RATE, round(peak / 2))
        print(f"peak: {peak:.0f}/s, so the rate is {args.rate}/s", flush=True)
    for name in args.scenarios:
        cluster.warm()
        size = cluster.volume_mb()
        for part, load, line in SCENARIOS[name](cluster, args):
            print(f"{name}{part} at {size:.0f} MB: {line}; all {load.report['ledger']['acknowledged']} payments found", flush=True)
            if args.save:
                save(args.save, name + part, load.report)
    if not args.skip_check:
        count, *faults = output("psql", cluster.dsn, "-XAt", "-f", FAREPATH / "check.sql").strip().split("|")
        print(f"check.sql: {count} payments, {' '.join(faults)}")
        sys.exit(faults != ["0", "0", "0"])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS, metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--up", default="", help="further options for `ledgerline up`")
    parser.add_argument("--dir", help="keep the cluster in this folder, and use the one that is there")
    parser.add_argument("--save", metavar="FOLDER", help="keep each run's timeline, as JSON and CSV")
    parser.add_argument("--skip-check", action="store_true", help="leave out check.sql; each run's payments are still compared")
    parser.add_argument("--rate", type=int, help=f"default half the measured peak, and at most {MOST_RATE}")
    numbers = dict(volume_mb=4000, riders=4_000_000, seconds=20, trials=10, trial_seconds=5, clients=250, pipeline=8, lookups=5000,
                   replicas=2, storage_nodes=12, cache_mb=8192, port=5440)
    for name, default in numbers.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default, help=f"default {default}")
    args = parser.parse_args()

    if args.save:
        os.makedirs(args.save, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="ledgerline-faults-") as scratch:
        output("cc", "-O2", "-shared", "-fPIC", "-o", f"{scratch}/bad_disk.so", ROOT / "scripts/bad_disk.c", "-ldl")
        os.environ["LD_PRELOAD"] = f"{scratch}/bad_disk.so"
        cluster = Cluster(args, args.dir or f"{scratch}/cluster")
        try:
            measure(cluster, args)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
