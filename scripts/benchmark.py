#!/usr/bin/env python3
"""Farepath on one machine, against a new Ledgerline cluster or the PostgreSQL peer.

Starts it, loads the riders, runs each scenario in turn with new keys, checks the ledger, and prints
one line for each. docs/performance.md was made with this.

    scripts/benchmark.py --replicas 15 --seconds 600 steady
    scripts/benchmark.py --clients 2000 small-cache@4
    scripts/benchmark.py --peer pgbench hot-one hot-none statements one-client
"""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FAREPATH = ROOT / "workloads/farepath"
WARMUP = 3

# Options for `ledgerline bench`. A flat-out scenario gets --clients unless it names its own.
SCENARIOS = {
    "steady": "--rate {rate} --clients 1000 --lookup-rate {lookups} --lookup-clients 450 --lag",
    "steady-wide": "--rate {rate} --clients 2500 --lookup-rate {lookups} --lookup-clients 450 --lag",
    "steady-pipelined": "--rate {rate} --clients 250 --pipeline 8 --lookup-rate {lookups} --lookup-clients 450 --lag",
    "open": "--rate {rate}",
    "overload": "--rate {rate} --pipeline 1024 --give-up",
    "crowd": "--rate {rate} --clients 5000 --lookup-rate {lookups} --lookup-clients 5000",
    "flat": "",
    "pipelined": "--pipeline 8 --clients 256",
    "hot-one": "--hot one",
    "hot-none": "--hot none",
    "statements": "--statements",
    "statements-hot-one": "--statements --hot one",
    "statements-hot-none": "--statements --hot none",
    "one-client": "--clients 1",
    "pgbench": None,
    "tpcb": None,
    "sysbench": None,
    "assorted": None,
    "small-cache": None,
    "beside-load": None,
    "beside-index": None,
    "beside-report": None,
    "disk": None,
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


def output(*command):
    return subprocess.run([str(word) for word in command], check=True, text=True, stdout=subprocess.PIPE).stdout


class Ledgerline:
    def __init__(self, args, folder):
        self.binary, self.folder = args.binary, folder
        self.up = ["--port", args.port, "--replicas", args.replicas, "--storage-nodes", args.storage_nodes,
                   "--cache-mb", args.cache_mb, *args.up.split()]

    def start(self):
        output(self.binary, "up", "--dir", self.folder, "--detach", *self.up)
        return self.status()["dsn"]

    def status(self):
        return json.loads(output(self.binary, "status", "--dir", self.folder, "--json"))

    def restart(self, cache_mb):
        self.stop()
        output(self.binary, "up", "--dir", self.folder, "--detach", "--cache-mb", cache_mb)

    def writer_metric(self, name):
        writer = next(node for node in self.status()["nodes"] if node["role"] == "writer")
        text = urllib.request.urlopen(writer["http"] + "metrics").read().decode()
        return float(re.search(rf"^ledgerline_{name} (\S+)", text, re.M)[1])

    def data_mb(self):
        """The writer that loaded the data has every page, unless it has run out of room."""
        if self.writer_metric("cache_misses_total") > 100 or self.writer_metric("cache_unpacks_total"):
            sys.exit("the data's size is known only while the first writer has all of it cached")
        return int(self.writer_metric("cache_bytes")) >> 20

    def processes(self):
        return [(node["role"], node["pid"]) for node in self.status()["nodes"] if node["pid"] and node["role"] != "meta"]

    def stop(self):
        subprocess.run([self.binary, "down", "--dir", self.folder], stdout=subprocess.DEVNULL)


class Peer:
    def __init__(self, args, folder):
        self.folder, self.port = folder, args.port

    def start(self):
        return output(ROOT / "scripts/peer.sh", "up", self.folder, self.port).strip()

    def processes(self):
        return []

    def stop(self):
        subprocess.run([ROOT / "scripts/peer.sh", "down", self.folder])


def usage(processes):
    """For each role: CPU seconds, bytes written to disk, and the largest resident size in MB."""
    totals = {}
    for role, pid in processes:
        stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        written = int(re.search(r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text(), re.M)[1])
        cpu, disk, resident = totals.get(role, (0, 0, 0))
        totals[role] = (cpu + (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"), disk + written,
                        max(resident, int(stat[21]) * os.sysconf("SC_PAGE_SIZE") >> 20))
    return totals


def machine_seconds():
    """Processor time in all: spent working, and withheld by a virtual machine's host."""
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return [ticks / os.sysconf("SC_CLK_TCK") for ticks in (user + nice + system + irq + softirq, stolen)]


def measure(target, command, begins, seconds):
    """Runs a load, and samples the cluster from `begins` for `seconds`."""
    processes = target.processes()
    load = subprocess.Popen([str(word) for word in command], text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    time.sleep(max(0, begins - time.time()))
    before, machine_before = usage(processes), machine_seconds()
    time.sleep(seconds)
    after = usage(processes)
    target.cores = [(now - then) / seconds for now, then in zip(machine_seconds(), machine_before)]
    text, remarks = load.communicate()
    if load.returncode:
        sys.exit(f"the load failed:\n{remarks[-2000:]}")
    return text, {role: ((cpu - before[role][0]) / seconds, (disk - before[role][1]) / seconds, resident)
                  for role, (cpu, disk, resident) in after.items()}


def run_bench(args, target, dsn, name):
    scenario, _, rate = name.partition("@")
    options = SCENARIOS[scenario].format(rate=rate or args.rate, lookups=args.lookups).split()
    options += [] if "--clients" in options else ["--clients", args.clients]
    start = int(time.time()) + 4
    command = [args.binary, "bench", "--dsn", dsn, "--quiet", "--json", "-", "--check", "payments",
               "--start-at", start, "--warmup", WARMUP, "--seconds", args.seconds, *options]
    text, costs = measure(target, command, start + WARMUP, args.seconds)
    report = json.loads(text[text.index("{"):])
    if args.save:
        Path(args.save, f"{name}.json").write_text(json.dumps(report))
    overall, worst = report["overall"], report["worst_window"]
    line = "{per_second:.0f}/s p50 {p50_ms:.1f} p99 {p99_ms:.1f} p99.9 {p999_ms:.1f} refused {refused}".format(**overall["payments"])
    if worst and len(report["windows"]) > 1:
        line += "; worst 10 s p99 {p99_ms:.1f}".format(**worst["payments"])
    if overall["lookups"]:
        line += "; look-ups {per_second:.0f}/s p99 {p99_ms:.1f} refused {refused}".format(**overall["lookups"])
    if overall["lag"]:
        line += "; lag p99 {p99_ms:.1f}".format(**overall["lag"])
    return line, overall["payments"]["per_second"], costs


def run_small_cache(args, target, dsn, name):
    """Flat out with all cached, and then with a cache of the data's size over the number after the @."""
    _, cached, _ = run_bench(args, target, dsn, "flat")
    data_mb = target.data_mb()
    cache_mb = data_mb // int(name.partition("@")[2] or 4)
    target.restart(cache_mb)
    line, rate, costs = run_bench(args, target, dsn, "flat")
    commits = target.writer_metric("engine_commits_total")
    misses, unpacks = (target.writer_metric(f"cache_{kind}_total") / commits for kind in ("misses", "unpacks"))
    return (f"{line}; {rate / cached:.0%} of {cached:.0f}/s with {cache_mb} MB for {data_mb}; "
            f"{misses:.2f} misses and {unpacks:.2f} unpacks a payment"), rate, costs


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
    """assorted@SCRIPT: one of those in workloads/assorted."""
    folder, script = ROOT / "workloads/assorted", name.partition("@")[2]
    if not output("psql", dsn, "-XAtc", "SELECT to_regclass('wallets')").strip():
        output("psql", dsn, "-Xq", "-v", "ON_ERROR_STOP=1", "-f", folder / "schema.sql", "-c", "ANALYZE wallets, books")
    command = ["pgbench", "-n", "-M", args.protocol, "-c", args.clients, "-j", max(1, os.cpu_count() // 4),
               "-T", args.seconds + WARMUP, "--max-tries", 100, "-f", folder / f"{script}.pgbench", dsn]
    text, costs = measure(target, command, time.time() + WARMUP, args.seconds)
    rate = round(float(re.search(r"tps = ([\d.]+)", text)[1]))
    return f"{rate}/s", rate, costs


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


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", metavar="SCENARIO[@RATE]", help=", ".join(SCENARIOS))
    parser.add_argument("--peer", action="store_true", help="measure PostgreSQL with five standbys")
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--protocol", default="prepared", choices=["simple", "extended", "prepared"], help="for pgbench")
    parser.add_argument("--up", default="", help="further options for `ledgerline up`")
    parser.add_argument("--save", metavar="FOLDER", help="keep each scenario's JSON, with its timeline")
    parser.add_argument("--skip-check", action="store_true", help="leave out check.sql; each run's payments are still compared")
    numbers = dict(riders=40_000_000, seconds=20, clients=600, rate=60_000, lookups=100_000, replicas=2,
                   storage_nodes=9, cache_mb=8192, port=5440)
    for name, default in numbers.items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default, help=f"default {default}")
    args = parser.parse_args()
    for name in args.scenarios:
        if name.partition("@")[0] not in SCENARIOS:
            parser.error(f"there is no scenario {name}")

    parent = tempfile.mkdtemp(prefix="ledgerline-benchmark-")
    os.chmod(parent, 0o755)
    target = (Peer if args.peer else Ledgerline)(args, f"{parent}/cluster")
    try:
        dsn, began = target.start(), time.time()
        output(args.binary, "bench", "--dsn", dsn, "--quiet", "--riders", args.riders, "--seconds", 0, "--check", "payments")
        print(f"load: {args.riders} riders in {time.time() - began:.0f} s", flush=True)
        for name in args.scenarios:
            tool = {"pgbench": run_pgbench, "tpcb": run_tpcb, "sysbench": run_sysbench}.get(name)
            scenario = name.partition("@")[0]
            run = {"small-cache": run_small_cache, "disk": run_disk, "assorted": run_assorted}.get(scenario, run_beside if scenario in SIDE_JOBS else run_bench)
            line, rate, costs = tool(args, target, dsn) if tool else run(args, target, dsn, name)
            for role, (cpu, disk, resident) in sorted(costs.items(), reverse=True):
                line += f"; {role} {cpu * 1e6 / max(rate, 1):.0f} us {resident} MB"
                line += f" {disk / max(rate, 1):.0f} B" if role == "storage" else ""
            if cores := vars(target).pop("cores", None):
                line += "; cores busy {:.0f} stolen {:.1f}".format(*cores)
            print(f"{name}: {line}", flush=True)
        if not args.skip_check:
            began = time.time()
            count, *faults = output("psql", dsn, "-XAt", "-f", FAREPATH / "check.sql").strip().split("|")
            print(f"check.sql: {count} payments, {' '.join(faults)}, in {time.time() - began:.0f} s")
            sys.exit(faults != ["0", "0", "0"])
    finally:
        target.stop()
        shutil.rmtree(parent, ignore_errors=True)


if __name__ == "__main__":
    main()
