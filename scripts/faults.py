#!/usr/bin/env python3
"""Faults under Farepath's payments on one machine: the figures of journal/failover.md and repair.md.

Starts a cluster, fills its volume, and then for each scenario pays at a fixed rate while the fault
strikes, checks the payments against those acknowledged, and prints a line. The default size needs
some 50 GB of disk.

    scripts/faults.py kill pause partition switchover
    scripts/faults.py --etcd kill kill-with-etcd-leader
    scripts/faults.py --save figures slow-disks zone-dies zone-silent zone-and-node
    scripts/faults.py --replicas 15 lag
    for mb in 1000 4000; do scripts/faults.py --dir kept --volume-mb $mb kill; done

A stall is the longest time in which no client had a payment acknowledged. A wait counts from when
the payment was due, so the backlog after a stall shows in the percentiles. Tails drift with the
disks' background work, so healthy and faulty windows alternate within one run of the load.
"""

import argparse
import json
import math
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from benchmark import FAREPATH, output
from cluster_rig import sleep_until
from cluster_rig.testbed import program
from fault_rig import WARMUP, Cluster, Payments, metric, until

MOST_RATE = 60_000
# A second counts as back to normal once the backlog is gone too.
CAUGHT_UP_P99_MS = 100
# Filling leaves storage in a hurry to merge, which would count against the first windows.
SETTLE_SECONDS_PER_GB = 5
COPIED = 'storage_written_bytes_total{by="copy"}'
RELAYED = "storage_relayed_total"
IN_NAMESPACE = "LEDGERLINE_FAULTS_IN_NAMESPACE"


def spread(figures):
    return f"{statistics.median(figures):.3g}, worst {max(figures):.3g}"


def latest(cluster, event):
    """Only the last few are kept, so none means the cluster's start."""
    return max((it["unix_ms"] / 1e3 for it in cluster.status()["events"] if event in it["text"]), default=cluster.started)


def failover(cluster, args, strike, mend):
    """Each trial strikes the writer of a healthy cluster."""
    trials, recoveries = [], []
    age = time.time() + WARMUP + 3 - latest(cluster, "is the writer of")
    with Payments(cluster, args, watch_replicas=False) as load:
        for trial in range(args.trials):
            writer = cluster.members("writer")
            struck = load.mark_next_second(f"trial {trial + 1}")
            strike(writer)
            sleep_until(load.start + struck + args.trial_seconds)
            trials.append((struck, struck + args.trial_seconds))
            mend(writer)
            cluster.until_healthy()
            recoveries.append(latest(cluster, "is the writer of") - latest(cluster, "claimed epoch"))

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
    line = "; ".join(f"{name} {spread(each)}" for name, each in figures.items())
    yield "", load, f"{line}; the first, of a writer {age:.0f} s old, {figures['next commit'][0]:.3g} and {recoveries[0]:.3g}"


def kill(cluster, args):
    return failover(cluster, args, cluster.kill, cluster.start)


def pause(cluster, args):
    return failover(cluster, args, cluster.pause, cluster.resume)


def switchover(cluster, args):
    return failover(cluster, args, lambda _: cluster.run("switchover"), lambda _: None)


def partition(cluster, args):
    """The writer loses its clients too."""
    return failover(cluster, args, lambda writer: cluster.do("unplug", nodes=writer), lambda writer: cluster.do("plug", nodes=writer))


def kill_with_etcd_leader(cluster, args):
    """As when they share a zone. No claim can be made until etcd has had its own election."""
    def strike(writer):
        cluster.do("kill-etcd-leader", nodes=writer)

    def mend(writer):
        cluster.do("mend-etcd")
        cluster.start(writer)
        time.sleep(2)

    return failover(cluster, args, strike, mend)


def lag(cluster, args):
    """From a commit's acknowledgment until a replica shows it, over all replicas."""
    with Payments(cluster, args) as load:
        trials = [load.during(f"trial {trial + 1}", args.trial_seconds) for trial in range(args.trials)]
    yield "", load, f"p99 ms {spread([load.percentile(0.99, [it], 'lag') for it in trials])}; {load.summary(trials)}"


def compare(load, healthy, faulty):
    """The p99 of all faulty windows against that of all healthy ones, and then window by window."""
    usual, suffered = (load.percentile(0.99, it) for it in (healthy, faulty))
    each = " against ".join(spread([load.percentile(0.99, [it]) for it in windows]) for windows in (faulty, healthy))
    medians = " against ".join(f"{load.percentile(0.5, it):.1f}" for it in (faulty, healthy))
    return f"p99 {suffered:.1f} against {usual:.1f} ms, {suffered / usual:.2f}x (windows {each}; p50 {medians}); {load.summary(faulty)}"


def alternate(cluster, args, strike, mend):
    """Catching up after the fault is in neither kind of window, and is reported apart."""
    healthy, faulty, mending = [], [], []
    with Payments(cluster, args) as load:
        for _ in range(args.trials):
            healthy.append(load.during("healthy", args.trial_seconds))
            struck = load.mark_next_second("fault")
            strike()
            sleep_until(load.start + struck + args.trial_seconds)
            faulty.append((struck, struck + args.trial_seconds))
            load.mark("mended")
            mend()
            time.sleep(1)
            cluster.until_healthy()
            mending.append((faulty[-1][1], math.ceil(time.time() - load.start)))
    yield "", load, f"{compare(load, healthy, faulty)}; mending takes {spread([last - first for first, last in mending])} s, p99 {load.percentile(0.99, mending):.1f}"


def healthy(cluster, args):
    """No fault: how far this ratio is from 1 shows how far the others can be trusted."""
    return alternate(cluster, args, lambda: None, lambda: None)


def slow_disks(cluster, args):
    """In two zones, so that some groups have both and need all four of their other copies."""
    slow = [cluster.members("storage", zone)[0] for zone in "ab"]
    return alternate(cluster, args, lambda: cluster.do("disk-fault", "slow", nodes=slow), lambda: cluster.do("mend-disks"))


def zone_dies(cluster, args):
    zone = cluster.members("storage", "c")
    return alternate(cluster, args, lambda: cluster.kill(zone), lambda: cluster.start(zone))


def zone_silent(cluster, args):
    zone = cluster.members("storage", "c")
    return alternate(cluster, args, lambda: cluster.pause(zone), lambda: cluster.resume(zone))


def relay_silent(cluster, args):
    """Whichever node is relaying most. Its whole lane gets nothing until the writer routes around it."""
    relay = []

    def strike():
        nodes = cluster.members("storage", "a")
        before = [metric([node], RELAYED) for node in nodes]
        passed = [metric([node], RELAYED) - was for node, was in zip(nodes, before)]
        if not any(passed):
            sys.exit("no node relays: use more storage nodes, or --up='--fan-out relays'")
        relay[:] = [nodes[passed.index(max(passed))]]
        cluster.pause(relay)

    return alternate(cluster, args, strike, lambda: cluster.resume(relay))


def zone_and_node(cluster, args, writer=()):
    """The disks are gone. The single node is replaced between the two runs, and the zone in the second."""
    # In a large fleet most nodes hold no page of a small volume, and no commit would miss them.
    busiest = max(cluster.members("storage", "a"), key=lambda it: metric([it], "storage_live_bytes") + metric([it], "storage_record_bytes_total"))
    zone, node = cluster.members("storage", "c"), [busiest]
    with Payments(cluster, args) as load:
        calm = load.during("healthy", args.seconds)
        struck = load.mark_next_second("fault")
        cluster.kill([*zone, *node, *writer])
        time.sleep(2)
        until("commits resume", lambda: cluster.status()["writable"])
        sleep_until(time.time() + WARMUP)
    yield "", load, f"commits resumed after {load.stall():.1f} s; {load.summary([(struck, None)])}"
    before = load.percentile(0.99, [calm])

    cluster.wipe(zone + node)
    cluster.start([*node, *writer])
    time.sleep(2)
    until("the single node has its share", lambda: not any("arriving" in it["summary"] for it in cluster.members("storage", "a")))
    with Payments(cluster, args) as load:
        returned = load.mark_next_second("zone returns empty")
        cluster.start(zone)
        until("every group has six copies", lambda: list(cluster.status()["groups"]["by_copies"]) == ["6"])
        took = load.mark("six copies") - returned
        rebuilt = cluster.members("storage", "c")
        copied = metric(rebuilt, COPIED) / 1e6
        cluster.until_healthy()
        after = load.during("healthy", args.seconds)
    line = f"{sum(it['segments'] for it in rebuilt)} segments, {copied:.0f} MB in {took:.1f} s, {copied / took:.0f} MB/s"
    yield "-rebuild", load, f"{line}; {compare(load, [after], [(returned, math.ceil(returned + took))])}; healthy before, p99 {before:.1f}"


def urgent_copy(cluster, args):
    """How fast the copies that commits wait for are made. With `--up="--groups 1"`, there is just one."""
    zone, hurt = cluster.members("storage", "c"), sorted(cluster.members("storage", "a"), key=lambda it: it["segments"])
    lost, heirs = [*zone, hurt[-1]], hurt[:-1]
    before = metric(heirs, COPIED)
    with Payments(cluster, args, watch_replicas=False) as load:
        load.mark_next_second("fault")
        cluster.kill(lost)
        time.sleep(2)
        until("commits resume", lambda: cluster.status()["writable"])
        copied = (metric(heirs, COPIED) - before) / 1e6
        time.sleep(2)
    took = latest(cluster, "copies enough again") - latest(cluster, "new segments")
    cluster.start(lost)
    yield "", load, f"commits resumed after {load.stall():.1f} s; {copied:.0f} MB in {took:.1f} s, {copied / took:.0f} MB/s"


def zone_node_and_writer(cluster, args):
    return zone_and_node(cluster, args, cluster.members("writer"))


def too_few_copies(cluster, args):
    """Recovery reaches one empty disk, and a zone that missed the last commits."""
    behind, others, writer = cluster.members("storage", "a"), cluster.members("storage", "b") + cluster.members("storage", "c"), cluster.members("writer")
    with Payments(cluster, args) as load:
        cluster.kill(behind)
        time.sleep(2)
        load.mark("fault")
        cluster.kill(others + writer)
        cluster.wipe(others[:1])
        cluster.start(behind + others[:1] + writer)
        time.sleep(WARMUP)
        status = cluster.status()
        if status["writable"]:
            sys.exit("the volume opened on too few copies")
        returned = load.mark("the others return")
        cluster.start(others[1:])
        until("commits resume", lambda: cluster.status()["writable"])
        took = load.mark("writable") - returned
        time.sleep(WARMUP)
    yield "", load, f"it waited (\"{status['problems'][0]['what'][:60]}...\"), and opened {took:.1f} s after the others were started"


def all_die(cluster, args):
    """Unlike a power cut, this keeps what the kernel had not yet written. The simulator loses that too."""
    nodes = cluster.status()["nodes"]
    with Payments(cluster, args) as load:
        load.mark("fault")
        cluster.kill(nodes)
        cluster.start(nodes)
        until("commits resume", lambda: cluster.status()["writable"])
        time.sleep(2 * WARMUP)
    yield "", load, f"commits resumed after {load.stall():.1f} s"


SCENARIOS = {it.__name__.replace("_", "-"): it for it in (
    kill, pause, partition, switchover, kill_with_etcd_leader, lag, healthy, slow_disks, zone_dies, zone_silent,
    relay_silent, zone_and_node, urgent_copy, zone_node_and_writer, too_few_copies, all_die)}


def save(folder, name, report):
    Path(folder, f"{name}.json").write_text(json.dumps(report))
    rows = ["second,payments,p99_ms,event"]
    for second in report["timeline"]:
        events = " ".join(event for event, at in report["marks"] if int(at) + 1 == second["until"])
        rows.append("{},{done},{p99_ms:.1f},{}".format(second["until"], events, **second["payments"]))
    Path(folder, f"{name}.csv").write_text("\n".join(rows) + "\n")


def measure(cluster, args):
    before = cluster.volume_mb()
    cluster.fill(args.riders, args.volume_mb)
    time.sleep(max(0, SETTLE_SECONDS_PER_GB * (cluster.volume_mb() - before) / 1000))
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
    parser.add_argument("--etcd", action="store_true", help="keep metadata in an etcd of three members")
    parser.add_argument("--dir", help="keep the cluster in this folder, and use the one that is there")
    parser.add_argument("--save", metavar="FOLDER", help="keep each run's timeline, as JSON and CSV")
    parser.add_argument("--skip-check", action="store_true", help="leave out check.sql; each run's payments are still compared")
    parser.add_argument("--rate", type=int, help=f"default half the measured peak, and at most {MOST_RATE}")
    numbers = dict(volume_mb=4000, riders=4_000_000, seconds=20, trials=10, trial_seconds=5, clients=250, pipeline=8, lookups=5000,
                   replicas=2, storage_nodes=12, cache_mb=8192, port=5440)
    for name, default in numbers.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default, help=f"default {default}")
    args = parser.parse_args()
    if "kill-with-etcd-leader" in args.scenarios and not args.etcd:
        parser.error("kill-with-etcd-leader needs --etcd")
    switched = "partition" in args.scenarios
    if args.dir and (switched or args.etcd):
        parser.error("a cluster with partitions or etcd cannot be kept")
    if switched and IN_NAMESPACE not in os.environ:
        program(args.binary)  # Building it may need the network, which the namespace lacks.
        as_root = ["--map-root-user"] if os.getuid() else []
        os.execvpe("unshare", ["unshare", "--net", *as_root, sys.executable, *sys.argv], os.environ | {IN_NAMESPACE: ""})

    if args.save:
        os.makedirs(args.save, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="ledgerline-faults-") as scratch:
        with Cluster(args, args.dir or f"{scratch}/cluster", switched) as cluster:
            measure(cluster, args)


if __name__ == "__main__":
    main()
