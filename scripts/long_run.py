#!/usr/bin/env python3
"""Fourteen minutes on an aged ledger, and four short runs. Give `prepare`, then `uuid`, `long`, `rates`, `curves` or `causes`."""
import json, os, re, shutil, subprocess, sys, threading, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import benchmark as b, benchmark_backup as backup
from benchmark_rig import ROOT, metrics, process_counters, machine_counters

TINY = os.environ.get("TINY")
BINARY = TINY or str(ROOT / "target/release/ledgerline")
STEP = 0.5 if TINY else 10
LEDGERS = {"aged": "--port 21000 --rides 600 --riders 100000 --cache-mb 75 --lookups 50000",
           "uuid": "--port 21200 --rides 600 --riders 50000 --cache-mb 75 --lookups 50000 --uuid-keys", "new": "--port 21400"}


def watch(target, begins, seconds):
    nodes = target.nodes()
    with open("samples", "w") as file:
        for step in range(int(seconds / STEP) + 1):
            time.sleep(max(0, begins + step * STEP - time.time()))
            found = {"machine": Counter(machine_counters(target.folder), t=time.time(), free=shutil.disk_usage(".").free)}
            for node in nodes:
                total = found.setdefault(node["role"], Counter())
                total.update(process_counters([node["pid"]]))
                try:
                    total.update({k: v for k, v in metrics(node).items() if "_bucket" not in k or "commit_stage" in k})
                except OSError:
                    pass
            print(json.dumps(found), file=file, flush=True)
    target.evicting.clear()


def one():
    began, missed = time.time(), set()
    b.SCENARIOS |= {"plain": "--rate {rate} --clients 3000",
                    "piped": "--rate {rate} --clients 500 --pipeline 16 --lookup-rate {lookups} --lookup-clients 450"}
    plain, load, measure = b.run_scenario, b.load, b.measure

    def watched(target, command, begins, seconds):
        threading.Thread(target=watch, args=(target, begins, seconds), daemon=True).start()
        return measure(target, ["sh", "-c", 'exec "$@" 2>progress', "sh", *(w for w in command if w != "--quiet")], begins, seconds)

    def run(args, target, name):
        kind = name.partition("@")[0]
        if kind in missed or time.time() > float(os.environ.get("LAST_START", "inf")):
            return
        if name == "steady@60000" or TINY and name == "steady@600":
            args.seconds = min(args.seconds, int(852 - (time.time() - began)) // 10 * 10)
            b.measure = watched
        try:
            plain(args, target, name)
            if kind != "busy-cores" and json.load(open(name + ".json"))["overall"]["payments"]["p99_ms"] > 60:
                missed.add(kind)
        except (Exception, SystemExit) as error:
            print(f"{name} FAILED {str(error)[-200:]}")

    def load_and_archive(args, target):
        load(args, target)
        if args.rides and not args.scenarios:
            args.cold = False
            backup.restart(args, target, True)
            print(f"first backup {backup.until_archived(args, target):.0f} s")
            target.settle(10)

    b.run_scenario, b.load = run, load_and_archive
    b.main()


def part(name, limit, options, keep=False, short=False):
    folder = os.path.abspath("ledger-" + name)
    if TINY:
        options = re.sub(r"(@\d+)00\b", r"\1", options) + " --riders 1000 --rate 500 --lookups 200 --warmup 1 --cache-mb 100 --seconds 3" + " --rides 2" * (name != "new")
    command = f"timeout -s INT -k 3 {limit} python3 -u {__file__} one --binary {BINARY} --skip-check --save . --keep {folder} {LEDGERS[name]} {options}"
    with open(f"{name}.log", "w") as log:
        code = subprocess.run(command.split() + ["--up=--journal-mb 32 --groups 8"] * bool(TINY), stdout=log, stderr=log).returncode
    text = Path(f"{name}.log").read_text()
    for old, new in [(r"; for each 1,000.*", ""), (r" refused 0", ""), (r"(?m)^.*NOTICE.*\n", ""), (" +", " ")] + short * [
            (r", so its costs.*", ""), (r" us \d+ MB", ""), (r"; [\d.]+ (misses|probes) each[^;]*", ""), (r"; \d+ pages/s[^;]*; [^;]*segment", ""), ("; lag p99 [^;]*", ""),
            ("writer ", "W"), ("storage ", "S"), ("replica ", "R"), ("stolen ", "st"), ("cores busy ", "b"), (r"p50 (\S+) p99 ", r"\1/"), (r" p99\.9 ", "/"), (";", "")]:
        text = re.sub(old, new, text)
    print(f"[{name} rc{code} free {shutil.disk_usage('.').free >> 30}G] {text.strip()[-1300:]}", flush=True)
    if code:
        subprocess.run(["timeout", "15", BINARY, "down", "--dir", folder + "/cluster"], capture_output=True)
    if not keep:
        shutil.rmtree(folder, ignore_errors=True)


def minutes():
    samples = [Counter({f"{role[0]}.{k}": v for role, found in json.loads(line).items() for k, v in found.items()}) for line in open("samples")]
    for first in range(0, len(samples) - 1, 6):
        before, now = samples[first], samples[min(first + 6, len(samples) - 1)]
        yield now, Counter({k: now[k] - before[k] for k in now})


mode = sys.argv.pop(1)
if mode == "one":
    one()
elif mode == "prepare":
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: part(name, 330 if name == "aged" else 230, "--loaders 3 --settle 15", keep=True), ["aged", "uuid"]))
elif mode == "uuid":
    part("uuid", 80, "--warmup 10 --seconds 20 --stages steady")
elif mode == "long":
    part("aged", 894, "--warmup 10 --seconds 840 --stages steady@60000", keep=True)
    for file in Path().glob("steady@*.json"):
        report = json.load(open(file))
        print("10s", *(f"{w['payments']['p99_ms']:.1f}" for w in report["windows"]))
        print("worst s", *(f"{n - 10}:{s['payments']['p99_ms']:.0f}" for n, s in sorted(list(enumerate(report["timeline"]))[10:], key=lambda p: -p[1]["payments"]["p99_ms"])[:20]))
        print(report["overall"]["payments"])
        break
    else:
        print(Path("progress").read_text()[-1200:])
elif mode == "curves":
    print("us W S R|MB W S R|merges long|per payment misses probes B|layers/seg|GB free layers live archive|lag|busy stolen")
    for n, d in minutes():
        t = d["m.t"]; p = 60000 * t
        print(*(f"{d[r + '.cpu'] * 1e6 / p:.0f}" for r in "wsr"), *(n[r + ".resident_mb"] for r in "wsr"), f"{d['s.storage_merges_total']:.0f} {d['s.storage_long_merges_total']:.0f}",
              f"{d['w.cache_misses_total'] / p:.3f} {d['w.engine_probes_total'] / p:.3f} {d['s.written'] / p:.0f} {n['s.storage_layers'] / max(1, n['s.storage_segments']):.1f}",
              *(f"{n[k] / 1e9:.1f}" for k in ["m.free", "s.storage_layer_file_bytes", "s.storage_live_bytes", "s.archive_written_bytes_total"]),
              f"{n['w.archive_lag_milliseconds']:.0f} {d['m.busy'] / t:.0f} {d['m.stolen'] / t:.2f}")
    print("stolen x10 each 10s", end=" ")
    s = [json.loads(line)["machine"].get("stolen", 0) for line in open("samples")]
    print(*(f"{y - x:.0f}" for x, y in zip(s, s[1:])))
elif mode == "causes":
    rows = list(minutes())
    by = sorted(k for k in rows[-1][0] if k.startswith("s.storage_written_bytes_total{"))
    stages = "execution page_wait quorum storage_fsync".split()
    gauges = "s.storage_cached_filter_bytes s.storage_cached_index_bytes s.storage_cached_record_bytes s.storage_tail_memory_bytes s.storage_held_bytes w.cache_bytes".split()
    print("B", *(k.split('"')[1] for k in by), "|ms", *stages, "|MB filter index record tail held wcache|Rmiss/s pages/s blocks/page ms/page diskreads/s readMB/s|archive merges bases")
    for n, d in rows:
        t, pages = d["m.t"], max(1, d["s.storage_read_seconds_count"])
        stage = lambda part, name: sum(d[f'{r}.commit_stage_seconds_{part}{{stage="{name}"}}'] for r in "ws")
        print(*(f"{d[k] / 60000 / t:.0f}" for k in by), *(f"{stage('sum', s) * 1e3 / max(1, stage('count', s)):.2f}" for s in stages), *(f"{n[k] / 1e6:.0f}" for k in gauges),
              f"{d['r.cache_misses_total'] / t:.0f} {pages / t:.0f} {d['s.storage_blocks_read_total'] / pages:.1f} {d['s.storage_read_seconds_sum'] * 1e3 / pages:.2f} {d['m.disk_reads'] / t:.0f} {d['s.read'] / t / 1e6:.0f}",
              *(f"{sum(d[f'{r}.archive_{k}_total'] for r in 'wsr'):.0f}" for k in ["merges", "bases"]))
elif mode == "rates":
    last = float(os.environ.get("LAST_START", "inf"))
    os.environ["LAST_START"] = str(last - 45)
    part("aged", 170, "--warmup 4 --seconds 7 steady-wide@80000 busy-cores@8 steady-wide@100000 piped@130000 steady-wide@120000 piped@160000 piped@200000", keep=shutil.disk_usage(".").free > 30e9, short=True)
    os.environ["LAST_START"] = str(last)
    part("new", 120, "--warmup 2 --seconds 5 plain@170000 plain@150000 plain@190000 plain@210000", short=True)
