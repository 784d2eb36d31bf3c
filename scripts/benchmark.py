#!/usr/bin/env python3
"""Farepath on one machine, against a new Ledgerline cluster or the PostgreSQL peer.

Starts it, loads the riders, runs each scenario in turn with new keys, checks the ledger, and prints
one line for each. docs/performance.md was made with this.

    scripts/benchmark.py --replicas 15 --seconds 600 steady
    scripts/benchmark.py --clients 2000 small-cache@4
    scripts/benchmark.py --riders 200000 history@600 copy
    scripts/benchmark.py --riders 200000 --cache-mb 256 neighbours
    scripts/benchmark.py --peer pgbench hot-one hot-none statements one-client

With --rides the ledger is aged. It is loaded with large caches, and then runs with caches of 150 MB
and with its data files dropped from the kernel's cache each second. These defaults change with it:
200,000 riders, and 20,000 look-ups a second.

    scripts/benchmark.py --rides 600 --keep /var/tmp/aged --seconds 600 steady
    scripts/benchmark.py --rides 600 --keep /var/tmp/aged against-cached eightfold misses switchover kill
    scripts/benchmark.py --rides 600 --seconds 60 archive restore
    scripts/benchmark.py --rides 600 --uuid-keys steady@40000
    scripts/benchmark.py --rides 600 --keys random --round-trip-ms 2 steady steady-links
    scripts/benchmark.py --rides 600 --keys random --gateway-threads 8 --writer-cores 8 steady-wide@120000
    scripts/benchmark.py --rides 600 --peer --clients 128 flat

`aged` does the same with the other schemas in workloads/aged, and with stock pgbench.

    scripts/benchmark.py --riders 1000 --cache-mb 150 --clients 256 aged

After each rate come the costs. For each role: CPU and bytes written to disk for each payment, and
the largest process. Then the writer's cache misses, probes, waits for storage and messages for each
payment, where a wait is a round trip that the payment's others did not cover; what storage read for each page
that it served; and the machine's busy cores, with those that its host withheld.
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

from benchmark_backup import run_archive, run_restore
from benchmark_delay import delay_ports
from benchmark_front import through_gateway
from benchmark_neighbours import NEIGHBOURS, run_neighbour
from benchmark_rig import ROOT, Ledgerline, Meter, Peer, check_options, describe_stages, disk_reads_per_second, measure, output
from benchmark_schemas import SCRIPTS, run_aged, run_linked
from benchmark_threads import describe_threads
from benchmark_timeline import LEGEND, Timeline

FAREPATH = ROOT / "workloads/farepath"
WARMUP = 3
EARLY_RESULTS = ["env", "PGOPTIONS=-c ledgerline.early_results=on"]
# After a failover the tail counts as back once it has stayed low for this many seconds.
CALM_SECONDS = 5

# Options for `ledgerline bench`. A flat-out scenario gets --clients unless it names its own.
SCENARIOS = {
    "steady": "--rate {rate} --clients 1000 --lookup-rate {lookups} --lookup-clients 450 --lag",
    "steady-wide": "--rate {rate} --clients 2500 --lookup-rate {lookups} --lookup-clients 450 --lag",
    "steady-pipelined": "--rate {rate} --clients 250 --pipeline 8 --lookup-rate {lookups} --lookup-clients 450 --lag",
    "steady-links": "--rate {rate} --clients 16 --pipeline 256 --lookup-rate {lookups} --lookup-clients 16 --lookup-pipeline 256",
    "lookups-pipelined": "--rate {rate} --clients 1000 --lookup-rate 500000 --lookup-clients 120 --lookup-pipeline 64",
    "lookups-one-client": "--rate {rate} --clients 1000 --lookup-rate 500 --lookup-clients 1",
    "open": "--rate {rate}",
    "overload": "--rate {rate} --pipeline 1024 --give-up",
    "crowd": "--rate {rate} --clients 5000 --lookup-rate {lookups} --lookup-clients 5000",
    "flat": "",
    "pipelined": "--pipeline 8 --clients 256",
    "pipelined-deep": "--pipeline 32 --clients 256",
    "pipelined-deeper": "--pipeline 64 --clients 256",
    "open-pipelined": "--rate {rate} --pipeline 64 --clients 256",
    "hot-one": "--hot one",
    "hot-none": "--hot none",
    "statements": "--statements",
    "statements-hot-one": "--statements --hot one",
    "statements-hot-none": "--statements --hot none",
    "distant": "--statements --delay-us 1000",
    "distant-commutative": "--statements --delay-us 1000 --commutative --rate {rate} --clients 1500",
    "distant-commutative-flat": "--statements --delay-us 1000 --commutative --clients 1500",
    "distant-commutative-hot-one": "--statements --delay-us 1000 --commutative --clients 1500 --hot one",
    "distant-hot-none": "--statements --delay-us 1000 --clients 1500 --hot none",
    "statements-commutative": "--statements --commutative",
    "flat-commutative": "--commutative",
    "one-client": "--clients 1",
    "pgbench": None,
    "tpcb": None,
    "sysbench": None,
    "assorted": None,
    "assorted-early": None,
    "aged": None,
    "linked": None,
    "linked-numbered": None,
    "tpcc": None,
    "tpcc-early": None,
    "small-cache": None,
    "beside-load": None,
    "beside-index": None,
    "beside-report": None,
    "busy-cores": None,
    "disk": None,
    "history": None,
    "copy": None,
    "against-cached": None,
    "eightfold": None,
    "misses": None,
    "switchover": None,
    "kill": None,
    "archive": None,
    "restore": None,
    **dict.fromkeys(NEIGHBOURS),
}

# What runs again and again beside the payments, after what prepares for it.
BALLAST = "DROP TABLE IF EXISTS ballast; CREATE TABLE ballast (id bigint PRIMARY KEY, kind text, amount bigint)"
BALLAST_ROWS = """INSERT INTO ballast SELECT last + g, 'ballast', g * 7919 % 1000003
                  FROM (SELECT coalesce(max(id), 0) AS last FROM ballast) l, generate_series(1, 1000000::bigint) g"""
SIDE_JOBS = {
    "beside-load": ([BALLAST], ["-c", BALLAST_ROWS]),
    "beside-index": ([BALLAST] + [BALLAST_ROWS] * 4, ["-c", "CREATE INDEX by_amount ON ballast (amount)", "-c", "DROP INDEX by_amount"]),
    "beside-report": ([], ["-f", FAREPATH / "check.sql"]),
}


def describe_costs(costs, rate):
    """The end of a scenario's line, for `rate` operations a second."""
    costs, rate, parts = dict(costs), max(rate, 1), []
    machine = costs.pop("machine", None)
    for role, used in sorted(costs.items(), reverse=True):
        written = f" {used['written'] / rate:.0f} B" if role == "storage" or used["written"] >= rate else ""
        parts.append(f"{role} {used['cpu'] * 1e6 / rate:.0f} us {used['resident_mb']} MB{written}")
    writer, storage = costs.get("writer", Counter()), costs.get("storage", Counter())
    if writer["groups"] >= 1:
        parts.append(f"{writer['groups']:.0f} groups/s of {writer['grouped'] / writer['groups']:.0f}, turn {writer['turn_seconds']:.0%} taken")
    if writer["misses"] >= 1:
        parts.append(f"{writer['misses'] / rate:.3f} misses each ({writer['inner_misses'] / rate:.3f} inner) "
                     f"of {writer['miss_seconds'] * 1e3 / writer['misses']:.1f} ms, {writer['hedges'] / (writer['misses'] + writer['probes']):.0%} hedged")
    if writer["probes"] >= 1:
        parts.append(f"{writer['probes'] / rate:.3f} probes each of {writer['probe_seconds'] * 1e3 / writer['probes']:.1f} ms, "
                     f"{storage['filtered'] / writer['probes']:.0%} answered by a filter, {storage['unfiltered'] / writer['probes']:.2%} without one, "
                     f"{storage['false_positives'] / writer['probes']:.2%} false positives, {storage['filters_made']:.0f} filters/s made in bulk")
    if writer["waits"] >= 1:
        parts.append(f"{writer['waits'] / rate:.3f} waits each of {writer['wait_seconds'] * 1e3 / writer['waits']:.1f} ms")
    causes = {"/".join(re.findall(r'"([^"]+)"', name)): count / rate for name, count in storage.items() if "_bytes_total{" in name}
    if causes := [f"{cause} {each:.0f}" for cause, each in causes.items() if each >= 1]:
        parts.append(f"log {writer['log_bytes'] / rate:.0f} B, and storage wrote for {', '.join(causes)}")
    if writer["messages"]:
        parts.append(f"{writer['messages'] / rate:.2f} messages each from the writer, {storage['messages'] / rate:.2f} from storage")
    if (replica := costs.get("replica", Counter()))["misses"] >= 1:
        parts.append(f"replicas {replica['misses']:.0f} misses/s of {replica['miss_seconds'] * 1e3 / replica['misses']:.1f} ms")
    if replica["fresh_waits"] >= 1:
        parts.append(f"replicas waited {replica['fresh_waits']:.0f} times/s for the writer's word, {replica['fresh_seconds'] * 1e3 / replica['fresh_waits']:.1f} ms each, "
                     f"and {replica['waits']:.0f} times/s for pages, {replica['wait_seconds'] * 1e3 / max(replica['waits'], 1):.1f} ms each")
    if (pages := storage["pages"]) >= 1:
        # The disk's own count includes the reads of merges. Older builds do not count their own.
        own = f" ({storage['page_disk_reads'] / pages:.2f} without merges)" if storage["page_disk_reads"] else ""
        parts.append(f"{pages:.0f} pages/s of {storage['blocks'] / pages:.1f} blocks, {machine['disk_reads'] / pages:.1f} disk reads{own} "
                     f"and {storage['read'] / pages / 1024:.0f} KB; {storage['layers'] / storage['segments']:.1f} layers a segment")
    elif "standby" in costs and writer["misses"] >= 1:
        parts.append(f"{machine['disk_reads'] / writer['misses']:.1f} disk reads a miss")
    if machine:
        parts.append(f"cores busy {machine['busy']:.0f} stolen {machine['stolen']:.1f}")
    return "".join(f"; {part}" for part in parts)


def key_options(args):
    """Older builds have no such option, and make rising keys."""
    return ["--keys", args.keys] * (args.keys != "rising")


def drive(args, target, name, options, at_start=None):
    """One run of `ledgerline bench`. Returns its report and the costs. `at_start` is told when the measured seconds begin."""
    options = options if "--clients" in options else [*options, "--clients", args.clients]
    # Each login costs PostgreSQL a process, and either server a password hash.
    logins = sum(int(count) for option, count in zip(options, options[1:]) if str(option).endswith("clients"))
    start = int(time.time()) + 4 + logins // (250 if args.peer else 1000)
    command = [args.bench_binary, "bench", "--quiet", "--json", "-", "--check", "payments", *key_options(args),
               "--start-at", start, "--warmup", args.warmup, "--seconds", args.seconds, *options]
    if at_start:
        at_start(start + args.warmup)
    way = through_gateway(args.gateway_threads, args.port, target) if args.gateway_threads else nullcontext(["--dsn", target.dsn])
    with way as address, Timeline(target, args.timeline) if args.timeline else nullcontext():
        text, costs = measure(target, [*command, *address], start + args.warmup, args.seconds)
    report = json.loads(text[text.index("{"):])
    if (late := report["started_unix"] - start) > 0.5:
        print(f"{name}: the load began {late:.1f} s late, so its costs were sampled that much too early", file=sys.stderr)
    if args.save:
        Path(args.save, f"{name}.json").write_text(json.dumps(report))
    return report, costs


def describe_report(report):
    overall, worst = report["overall"], report["worst_window"]
    line = "{per_second:.0f}/s p50 {p50_ms:.1f} p99 {p99_ms:.1f} p99.9 {p999_ms:.1f} refused {refused}".format(**overall["payments"])
    if worst and len(report["windows"]) > 1:
        line += "; worst 10 s p99 {p99_ms:.1f}".format(**worst["payments"])
    if overall["lookups"]:
        line += "; look-ups {per_second:.0f}/s p50 {p50_ms:.2f} p99 {p99_ms:.1f} refused {refused}".format(**overall["lookups"])
    if overall["lag"]:
        line += "; lag p99 {p99_ms:.1f}".format(**overall["lag"])
    return line, overall["payments"]["per_second"]


def run_bench(args, target, dsn, name):
    scenario, _, rate = name.partition("@")
    options = SCENARIOS[scenario].format(rate=rate or args.rate, lookups=args.lookups).split()
    report, costs = drive(args, target, name, options)
    if "--commutative" in options:
        output("psql", dsn, "-Xqc", "ALTER TABLE accounts ALTER balance RESET (commutative)")
    return *describe_report(report), costs


def run_against_cached(args, target, dsn, name):
    """Flat out with the whole ledger in the writer's cache, and then with the run's own caches."""
    target.run_with(args.load_cache_mb, cold=False)
    read_everything(args, target)
    line, cached, costs = run_bench(args, target, dsn, "flat@cached")
    print(f"all cached: {line}{describe_costs(costs, cached)}", flush=True)
    target.run_with(args.cache_mb, args.cold)
    line, rate, costs = run_bench(args, target, dsn, "flat")
    return f"{line}; {rate / cached:.0%} of {cached:.0f}/s", rate, costs


def read_everything(args, target):
    """Brings into the writer's cache each page that a payment may change."""
    queries = ["SELECT count(*) FROM accounts", "SELECT count(*) FROM entries WHERE account BETWEEN 1000 AND 100000000"]
    step = -(-args.riders // 16)
    queries += [f"SELECT count(*) FROM entries WHERE account > {first} AND account <= {first + step}"
                for first in range(100_000_000, 100_000_000 + args.riders, step)]
    if args.uuid_keys:
        queries += [f"SELECT count(*) FROM payments WHERE rider > {first} AND rider <= {first + step}"
                    for first in range(100_000_000, 100_000_000 + args.riders, step)]
        queries += [f"SELECT count(*) FROM payments WHERE key BETWEEN '{digit:x}{'0' * 31}' AND '{digit:x}{'f' * 31}'" for digit in range(16)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda query: output("psql", target.dsn, "-XAtc", query), queries))


def run_eightfold(args, target, dsn, name):
    """eightfold@N: flat out with N clients, which should saturate it, with twice as many, and with eight times as many."""
    fewest, rates = int(name.partition("@")[2] or args.clients), {}
    for clients in (fewest, 2 * fewest, 8 * fewest):
        report, costs = drive(args, target, f"eightfold@{clients}", ["--clients", clients])
        line, rates[clients] = describe_report(report)
    each = ", ".join(f"{rate:.0f}/s with {clients}" for clients, rate in rates.items())
    return f"{line}; {rates[clients] / max(rates.values()):.0%} of the peak ({each})", rates[clients], costs


def load_side_by_side(target, commands, rows):
    """Runs psql with each command's options at once. The costs are for 1,000 rows."""
    meter = Meter(target, target.nodes())
    with ThreadPoolExecutor(len(commands)) as pool:
        list(pool.map(lambda options: output("psql", target.dsn, "-Xq", "-v", "ON_ERROR_STOP=1", *options), commands))
    rate = rows / (time.time() - meter.began)
    return f"{rate:.0f} rows/s from {len(commands)} clients; costs for 1,000 rows", rate / 1000, meter.stop()


def run_history(args, target, dsn, name):
    """history@RIDES: history.sql itself, from four clients. It must be a new ledger's first scenario."""
    rides = int(name.partition("@")[2] or 100)
    size = ["-v", f"riders={args.riders}", "-v", f"rides={rides}"]
    commands = [[*size, "-v", f"part={part}", "-f", FAREPATH / "history.sql"] for part in ("payments", "cities", "drivers", "riders")]
    return load_side_by_side(target, commands, 4 * args.riders * rides)


def run_copy(args, target, dsn, name):
    """copy@N: four clients each COPY N files of a million rows, in key order, into one table."""
    files, million = int(name.partition("@")[2] or 4), 1_000_000
    output("psql", dsn, "-Xq", "-c", "SET client_min_messages = warning", "-c", BALLAST)
    with tempfile.TemporaryDirectory() as folder:
        commands = [[] for _ in range(4)]
        for number in range(4 * files):
            path = Path(folder, str(number))
            path.write_text("".join(f"{id}\tballast\t{id % 1000}\n" for id in range(number * million, (number + 1) * million)))
            commands[number // files] += ["-c", f"\\copy ballast FROM '{path}'"]
        result = load_side_by_side(target, commands, 4 * files * million)
    if (found := int(output("psql", dsn, "-XAtc", "SELECT count(*) FROM ballast"))) != 4 * files * million:
        sys.exit(f"COPY left {found} rows")
    return result


def run_misses(args, target, dsn, name):
    """Reads one entry of a random rider, so that nearly every statement misses once. The costs are for each miss.

    It asks for the next entry, since a probe would show that a random key is absent without reading its leaf.
    The times that a miss spends in each place show what bounds the rate.
    """
    script = Path(target.folder, "misses.pgbench")
    script.write_text(f"""\\set rider 100000000 + random(1, {args.riders})
                          \\set payment random(1, {args.riders * args.rides or 1})
                          SELECT amount FROM entries WHERE account = :rider AND payment >= :payment ORDER BY payment LIMIT 1;""")
    command = ["pgbench", "-n", "-M", args.protocol, "-c", name.partition("@")[2] or 256, "-j", max(1, os.cpu_count() // 8),
               "-T", args.seconds + args.warmup + 1, "-f", script, dsn]
    text, costs = measure(target, command, time.time() + args.warmup, args.seconds)
    rate, disk = costs["writer"]["misses"], disk_reads_per_second(target)
    statements = float(re.search(r"tps = ([\d.]+)", text)[1])
    writer, storage, machine = costs["writer"], costs.get("storage", Counter()), costs["machine"]
    return (f"{rate:.0f} misses/s from {statements:.0f} statements/s; {rate / disk:.0%} of the disk's {disk:.0f} reads/s; "
            f"a miss took {writer['miss_seconds'] * 1e3 / max(rate, 1):.2f} ms, storage's part {storage['page_seconds'] * 1e3 / max(rate, 1):.2f} "
            f"and a disk read {machine['disk_read_seconds'] * 1e3 / max(machine['disk_reads'], 1):.2f}; the disk made {machine['disk_reads']:.0f} reads/s "
            f"of {machine['disk_read_bytes'] / 1e6:.0f} MB/s and wrote {machine['disk_written_bytes'] / 1e6:.0f} MB/s"), rate, costs


def run_failover(args, target, dsn, name):
    """The open loop, with a switchover or the writer's death a third of the way through."""
    scenario, _, rate = name.partition("@")
    writer, struck = target.writer(), []

    def fault():
        struck.append(time.time())
        if scenario == "switchover":
            target.command("switchover")
        else:
            os.kill(writer["pid"], signal.SIGKILL)

    options = SCENARIOS["steady"].format(rate=rate or args.rate, lookups=args.lookups).replace(" --lag", "").split()
    report, costs = drive(args, target, name, options, lambda start: threading.Timer(start + args.seconds // 3 + 0.05 - time.time(), fault).start())
    if target.writer()["name"] == writer["name"]:
        sys.exit(f"{writer['name']} is still the writer")
    if scenario == "kill":
        target.command("start", writer["name"])
    before = int(struck[0] - report["started_unix"]) - args.warmup
    if before < 1:
        sys.exit("the fault came before the load was under way; give it more --seconds")
    # A second in which nothing was answered has no p99, and is worse than any that has.
    p99s = [second["payments"]["p99_ms"] if second["payments"]["done"] else float("inf") for second in report["timeline"][args.warmup:]]
    usual, after = statistics.median(p99s[:before]), p99s[before:]
    calm = (second for second in range(len(after) - CALM_SECONDS + 1) if max(after[second:second + CALM_SECONDS]) <= 2 * usual)
    back = next((f"after {second} s" for second in calm), f"not within {len(after) - CALM_SECONDS} s")
    line, rate = describe_report(report)
    # The roles changed during the run, so only the machine's figures mean anything.
    return (f"back to twice the usual p99 of {usual:.1f} {back} (each second: {' '.join(f'{p99:.0f}' for p99 in after[:20])}); {line}",
            rate, {"machine": costs["machine"]})


def run_backup(args, target, dsn, name):
    """`archive` and `restore`, which benchmark_backup.py describes."""
    def steady(label):
        line, rate, costs = run_bench(args, target, target.dsn, name.replace("archive", "steady"))
        print(f"{label}: {line}{describe_costs(costs, rate)}", flush=True)
        return float(re.search(r"p99 (\S+)", line)[1])

    return run_restore(args, target) if name == "restore" else run_archive(args, target, name, steady), 0, {}


def run_small_cache(args, target, dsn, name):
    """Flat out with all cached, and then with a cache of the data's size over the number after the @."""
    _, cached, _ = run_bench(args, target, dsn, "flat")
    data_mb = target.data_mb()
    cache_mb = data_mb // int(name.partition("@")[2] or 4)
    target.run_with(cache_mb, args.cold)
    line, rate, costs = run_bench(args, target, dsn, "flat")
    unpacks = target.writer_metric("cache_unpacks_total") / target.writer_metric("engine_commits_total")
    return f"{line}; {rate / cached:.0%} of {cached:.0f}/s with {cache_mb} MB for {data_mb}; {unpacks:.2f} unpacks a payment", rate, costs


def run_beside(args, target, dsn, name):
    """The open loop alone, and then with a job on the writer that starts again whenever it ends."""
    scenario, at, rate = name.partition("@")
    preparation, job = SIDE_JOBS[scenario]
    psql = ["psql", dsn, "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", "SET client_min_messages = warning"]
    for statement in preparation:
        output(*psql, "-c", statement)
    alone, _, _ = run_bench(args, target, dsn, f"open{at}{rate}")
    done, durations = threading.Event(), []

    def repeat():
        while not done.is_set():
            began = time.time()
            output(*psql, *job)
            durations.append(time.time() - began)

    with ThreadPoolExecutor() as pool:
        repeating = pool.submit(repeat)
        try:
            line, rate, costs = run_bench(args, target, dsn, f"open{at}{rate}")
        finally:
            done.set()
        repeating.result()
    p99, alone_p99 = (float(re.search(r"p99 (\S+)", text)[1]) for text in (line, alone))
    return f"{line}; {p99 / alone_p99:.1f} times the {alone_p99} alone; the job took {statistics.median(durations):.1f} s", rate, costs


def run_busy_cores(args, target, dsn, name):
    """busy-cores@N: `steady-wide`, while other programs keep N cores busy."""
    count = int(name.partition("@")[2] or 8)
    others = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(count)]
    try:
        return run_bench(args, target, dsn, "steady-wide")
    finally:
        for other in others:
            other.kill()
            other.wait()


def run_disk(args, target, dsn, name):
    """Changes balances and adds no row, so that the data keeps its size while the log goes on."""
    def copy_mb():
        return sum(node.get("stored_bytes") or 0 for node in target.status()["nodes"]) // 6 >> 20

    churn = f"""\\set rider 100000000 + random(1, {args.riders - 100})
               \\set fare random(1, 6000)
               UPDATE accounts SET balance = balance + (CASE id % 2 WHEN 0 THEN 1 ELSE -1 END) * :fare WHERE id BETWEEN :rider AND :rider + 99;"""
    script = Path(target.folder, "churn.pgbench")
    script.write_text(churn)
    load = subprocess.Popen(["pgbench", "-n", "-M", args.protocol, "-c", "32", "-j", "4", "-T", str(args.seconds), "-f", script, dsn], stdout=subprocess.PIPE, text=True)
    sizes = []
    while load.poll() is None:
        sizes.append(copy_mb())
        time.sleep(1)
    rows = int(re.search(r"actually processed: (\d+)", load.stdout.read())[1]) * 100
    args.skip_check, half = True, sizes[len(sizes) // 2:]
    return (f"{rows} changes of {target.data_mb()} MB; a copy with its share of the journals took "
            f"{min(half)} to {max(half)} MB in the second half"), rows / args.seconds, {}


def run_pgbench(args, target, dsn):
    """Stock pgbench on the workload's own script. Every 50th call is a retry, and is not counted."""
    def payments():
        return int(output("psql", dsn, "-XAtc", "SELECT count(*) FROM payments"))

    before = payments()
    command = ["pgbench", "-n", "-M", args.protocol, "-c", args.clients, "-j", max(1, os.cpu_count() // 4),
               "-T", args.seconds + WARMUP, "-D", f"riders={args.riders}", "-D", "n=0", "-D", f"run={before % 9000 + 1000}",
               "-f", FAREPATH / "pay.pgbench", dsn]
    text, costs = measure(target, command, time.time() + WARMUP, args.seconds)
    calls = int(re.search(r"actually processed: (\d+)", text)[1])
    paid = payments() - before
    if not calls * 0.98 - args.clients <= paid <= calls * 0.98 + args.clients:
        sys.exit(f"{calls} calls made {paid} payments")
    rate = round(float(re.search(r"tps = ([\d.]+)", text)[1]) * paid / calls)
    return f"{rate}/s mean {re.search(r'latency average = ([0-9.]+)', text)[1]}", rate, costs


def run_tpcb(args, target, dsn):
    """pgbench's built-in script at scale 50."""
    subprocess.run(["pgbench", "-i", "-q", "-s", "50", dsn], check=True, stderr=subprocess.DEVNULL)
    command = ["pgbench", "-n", "-M", args.protocol, "-c", min(args.clients, 256), "-j", max(1, os.cpu_count() // 4), "-T", args.seconds + WARMUP, dsn]
    text, costs = measure(target, command, time.time() + WARMUP, args.seconds)
    rate = round(float(re.search(r"tps = ([\d.]+)", text)[1]))
    return f"{rate}/s", rate, costs


def run_assorted(args, target, dsn, name):
    """assorted@SCRIPT[@CLIENTS]: one of those in workloads/assorted. assorted-early asks for early results."""
    scenario, script, clients = [*name.split("@"), args.clients][:3]
    folder = ROOT / "workloads/assorted"
    if not output("psql", dsn, "-XAtc", "SELECT to_regclass('wallets')").strip():
        output("psql", dsn, "-Xq", "-v", "ON_ERROR_STOP=1", "-f", folder / "schema.sql", "-c", "ANALYZE wallets, books")
    options = EARLY_RESULTS if scenario == "assorted-early" else []
    with tempfile.TemporaryDirectory() as logs:
        command = [*options, "pgbench", "-n", "-M", args.protocol, "-c", clients, "-j", max(1, os.cpu_count() // 4),
                   "-T", args.seconds + WARMUP, "--max-tries", 100, "--log", "--log-prefix", f"{logs}/log",
                   "-f", folder / f"{script}.pgbench", dsn]
        text, costs = measure(target, command, time.time() + WARMUP, args.seconds)
        # A line's third field is its microseconds, or that it failed. Its last is its retries.
        requests = [line.split() for log in Path(logs).iterdir() for line in log.read_text().splitlines()]
    waits = sorted(int(request[2]) / 1000 for request in requests if request[2].isdigit())
    tries = 1 + max(int(request[-1]) for request in requests)
    rate = round(float(re.search(r"tps = ([\d.]+)", text)[1]))
    return (f"{rate}/s p50 {waits[len(waits) // 2]:.1f} p99 {waits[len(waits) * 99 // 100]:.1f}; "
            f"at most {tries} tries, {len(requests) - len(waits)} failed"), rate, costs


def run_tpcc(args, target, dsn, name):
    """tpcc@WAREHOUSES[@CLIENTS]: workloads/tpcc, and then its checks. tpcc-early asks for early results."""
    scenario, warehouses, clients = [*name.split("@"), args.clients][:3]
    folder, psql = ROOT / "workloads/tpcc", ["psql", dsn, "-XAtq", "-v", "ON_ERROR_STOP=1"]
    if not output(*psql, "-c", "SELECT to_regclass('warehouse')").strip():
        output(*psql, "-v", f"warehouses={warehouses}", "-f", folder / "schema.sql")
        with ThreadPoolExecutor(max(1, os.cpu_count() // 2)) as pool:
            list(pool.map(lambda w: output(*psql, "-v", f"w={w}", "-f", folder / "warehouse.sql"), range(1, int(warehouses) + 1)))
        output(*psql, "-f", folder / "indexes.sql")
    # A folder that was kept may hold a load that was cut short, or one of another size.
    loaded = int(output(*psql, "-c", "SELECT count(*) FROM warehouse WHERE EXISTS (SELECT FROM order_line WHERE ol_w_id = w_id)"))
    if loaded != int(warehouses):
        sys.exit(f"{loaded} warehouses are loaded, and {warehouses} were asked for")
    weights = {"new-order": 45, "payment": 43, "order-status": 4, "delivery": 40, "stock-level": 4}
    command = [*EARLY_RESULTS * (scenario == "tpcc-early"), "pgbench", "-n", "-M", args.protocol, "-c", clients,
               "-j", max(1, os.cpu_count() // 2), "-T", args.seconds + WARMUP, "-D", f"warehouses={warehouses}",
               *(f"--file={folder / script}.pgbench@{weight}" for script, weight in weights.items()), dsn]
    text, costs = measure(target, command, time.time() + WARMUP, args.seconds)
    if set(violations := output(*psql, "-f", folder / "check.sql").split()) != {"0"}:
        sys.exit(f"the consistency conditions have these violations: {violations}")
    rate, new_orders = (float(found) for found in re.findall(r"tps = ([\d.]+)", text)[:2])
    return f"{new_orders * 60:.0f} new orders a minute, {rate:.0f} transactions/s; consistent", rate, costs


def run_sysbench(args, target, dsn):
    """oltp_read_write on four tables of 250,000 rows."""
    user, password, database = re.match(r"postgresql://([^:]+):([^@]+)@[^/]+/(\w+)", dsn).groups()
    port = output("psql", dsn, "-XAtc", r"\echo :PORT").strip()
    command = ["sysbench", "oltp_read_write", "--db-driver=pgsql", "--pgsql-host=127.0.0.1", f"--pgsql-port={port}", f"--pgsql-user={user}",
               f"--pgsql-password={password}", f"--pgsql-db={database}", "--tables=4", "--table-size=250000"]
    output(*command, "--threads=4", "prepare")
    command += [f"--threads={min(args.clients, 128)}", f"--time={args.seconds + WARMUP}", "--rand-type=uniform", "run"]
    text, costs = measure(target, command, time.time() + WARMUP, args.seconds)
    rate = round(float(re.search(r"transactions:.*\(([\d.]+) per", text)[1]))
    return f"{rate}/s", rate, costs


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO[@RATE]", help=", ".join(SCENARIOS) + "; `neighbours` or `aged` for all of that kind; with none, only load")
    parser.add_argument("--peer", action="store_true", help="measure PostgreSQL with five standbys")
    parser.add_argument("--binary", default="target/release/ledgerline", help="runs the cluster")
    parser.add_argument("--bench-binary", help="loads the data and makes the load; default: --binary")
    parser.add_argument("--protocol", default="prepared", choices=["simple", "extended", "prepared"], help="for pgbench")
    parser.add_argument("--up", default="", help="further options for `ledgerline up`")
    parser.add_argument("--archive", metavar="URL", help="for the scenarios archive and restore; default: a folder beside the cluster")
    parser.add_argument("--save", metavar="FOLDER", help="keep each scenario's JSON, with its timeline")
    parser.add_argument("--keep", metavar="FOLDER", help="keep the stopped cluster here, and use the one that is here already")
    parser.add_argument("--keys", default="rising", choices=["rising", "servers", "random"], help="the order of payments' keys, in the history too")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="delay packets between nodes by this much, there and back; needs root")
    parser.add_argument("--uuid-keys", action="store_true", help="payments also have a random unique key, and an index on (rider, paid_at)")
    parser.add_argument("--warm-storage", action="store_true", help="with --rides, leave the data files in the kernel's cache")
    parser.add_argument("--stages", action="store_true", help="after each scenario, show the time in each stage of a commit, and in each kind of thread")
    parser.add_argument("--timeline", type=int, default=0, metavar="SECONDS", help=f"during each scenario, print a row this often. {LEGEND}")
    parser.add_argument("--skip-check", action="store_true", help="leave out the final check; each run's payments are still compared")
    parser.add_argument("--full-check", action="store_true", help="with --rides, end with check.sql, which reads all the history")
    numbers = dict(riders=40_000_000, rides=0, seconds=20, warmup=WARMUP, clients=600, rate=60_000, lookups=100_000, replicas=2,
                   storage_nodes=9, cache_mb=8192, load_cache_mb=16_384, loaders=1, settle=60, neighbour_percent=100,
                   aged_rows=20_000_000, port=5440, gateway_threads=0, writer_cores=0)
    aged = dict(riders=200_000, lookups=20_000, cache_mb=150)
    meanings = dict(rides="past payments for each rider; ", loaders="connections for each of the history's four parts; ",
                    load_cache_mb="with --rides, the caches while loading and for all cached; ",
                    settle="the longest wait for merges after loading rides or a neighbour's table, in seconds; ",
                    gateway_threads="if not 0, Farepath's payments go through a gateway with so many threads; ",
                    writer_cores="if not 0, the first writer has so many cores to itself, and all else has the others; ",
                    neighbour_percent="the size of a neighbour's work; ", aged_rows="the size of each schema in workloads/aged; ")
    for name, default in numbers.items():
        otherwise = f", or {aged[name]} with --rides" if name in aged else ""
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default, help=f"{meanings.get(name, '')}default {default}{otherwise}")
    if parser.parse_args().rides:
        parser.set_defaults(**aged)
    args = parser.parse_args()
    kinds = {"neighbours": NEIGHBOURS, "aged": [f"aged@{script}" for script in SCRIPTS]}
    args.scenarios = [each for name in args.scenarios for each in kinds.get(name, [name])]
    for scenario in (name.partition("@")[0] for name in args.scenarios):
        if scenario not in SCENARIOS:
            parser.error(f"there is no scenario {scenario}")
        if args.peer and scenario in ("switchover", "kill", "small-cache", "disk", "archive", "restore", *NEIGHBOURS) or args.peer and "commutative" in scenario:
            parser.error(f"{scenario} is not for the peer")
    if args.peer and (args.round_trip_ms or args.timeline or args.gateway_threads or args.writer_cores):
        parser.error("--round-trip-ms, --timeline, --gateway-threads and --writer-cores are not for the peer")
    args.bench_binary = args.bench_binary or args.binary
    args.cold = args.rides > 0 and not args.warm_storage
    return args


def load(args, target):
    """Starts the target and loads it, unless a kept folder holds this very ledger."""
    options = ["--riders", args.riders] + ["--rides", args.rides] * (args.rides > 0) + ["--uuid-keys"] * args.uuid_keys + key_options(args)
    note, ledger = target.folder.with_name("loaded"), " ".join(map(str, options))
    if note.exists():
        if note.read_text() != ledger:
            sys.exit(f"{args.keep} was loaded with {note.read_text()}")
        return
    target.run_with(args.load_cache_mb if args.rides else args.cache_mb, cold=False)
    meter = Meter(target, target.nodes())
    output(args.bench_binary, "bench", "--dsn", target.dsn, "--seconds", 0, *options, *(["--loaders", args.loaders] if args.rides else ["--quiet"]))
    seconds, rows = time.time() - meter.began, args.riders * 11 // 10 + 4 * args.riders * args.rides
    line = f"load: {rows} rows in {seconds:.0f} s, {rows / seconds:.0f}/s; for each 1,000:{describe_costs(meter.stop(), rows / seconds / 1000)[1:]}"
    if args.rides:
        began = time.time()
        target.settle(args.settle)
        line += f"; settled for {time.time() - began:.0f} s"
    print(line, flush=True)
    note.write_text(ledger)


def run_scenario(args, target, name):
    scenario = name.partition("@")[0]
    if scenario != "against-cached":
        target.run_with(args.cache_mb, args.cold)
    tools = {"pgbench": run_pgbench, "tpcb": run_tpcb, "sysbench": run_sysbench}
    runs = {"small-cache": run_small_cache, "disk": run_disk, "assorted": run_assorted, "assorted-early": run_assorted,
            "tpcc": run_tpcc, "tpcc-early": run_tpcc, "against-cached": run_against_cached,
            "busy-cores": run_busy_cores, "aged": run_aged, "history": run_history, "copy": run_copy,
            "eightfold": run_eightfold, "misses": run_misses, "switchover": run_failover, "kill": run_failover,
            "archive": run_backup, "restore": run_backup, **dict.fromkeys(NEIGHBOURS, run_neighbour)}
    if name in tools:
        line, rate, costs = tools[name](args, target, target.dsn)
    elif scenario.startswith("linked"):
        line, rate, costs = run_linked(target.dsn, name, lambda inner: run_bench(args, target, target.dsn, inner))
    else:
        run = runs.get(scenario, run_beside if scenario in SIDE_JOBS else run_bench)
        line, rate, costs = run(args, target, target.dsn, name)
    print(f"{name}: {line}{describe_costs(costs, rate)}", flush=True)
    if args.stages and costs:
        print(describe_stages(sum(costs.values(), Counter())), describe_threads(costs, max(rate, 1)), sep="\n", flush=True)


def check(args, target):
    """Whether the ledger adds up. The kernel may cache the files again, as this is not measured."""
    target.run_with(target.cache_mb or args.cache_mb, cold=False)
    began, options = time.time(), check_options(args)
    count, *faults = output("psql", target.dsn, "-XAt", *options).strip().split("|")
    print(f"{options[-1].name}: {count} payments, {' '.join(faults)}, in {time.time() - began:.0f} s")
    return faults == ["0", "0", "0"]


def main():
    args = parse_arguments()
    if args.round_trip_ms:
        # A cluster's SQL ports come first, and the rest are its nodes' own.
        first = args.port + args.replicas + 1
        delay_ports(range(first, first + 2 * (args.replicas + args.storage_nodes + 8)), args.round_trip_ms)
    parent = Path(args.keep or tempfile.mkdtemp(prefix="ledgerline-benchmark-")).resolve()
    parent.mkdir(parents=True, exist_ok=True)
    parent.chmod(0o755)
    target = (Peer if args.peer else Ledgerline)(args, parent / "cluster")
    # Being told to stop must not leave a cluster running.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        load(args, target)
        for name in args.scenarios:
            run_scenario(args, target, name)
        if args.scenarios and not args.skip_check and not check(args, target):
            sys.exit(1)
    finally:
        target.stop()
        if not args.keep:
            shutil.rmtree(parent, ignore_errors=True)


if __name__ == "__main__":
    main()
