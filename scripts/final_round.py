#!/usr/bin/env python3
"""One round of the final measurements: `prepare` once, then `round` in each checkout. Both use this checkout's generator."""
import json, os, re, shutil, subprocess, sys, time
from pathlib import Path
import benchmark as b, benchmark_backup as backup
from benchmark_rig import ROOT, metrics

TINY = os.environ.get("TINY")
GENERATOR = TINY or str(ROOT / "target/release/ledgerline")
BINARY = TINY or os.path.abspath("target/release/ledgerline")
SIDE = Path.cwd().name
PORT = 21800 + 200 * (SIDE == "candidate")
COMMON = f"--binary {BINARY} --bench-binary {GENERATOR} --skip-check"


def one():
    b.SCENARIOS |= {"peak-at": "--rate {rate} --clients 500 --pipeline 16", "peak": "--clients 500 --pipeline 16",
                    "plain": "--rate {rate} --clients 3000"}
    plain, load = b.run_scenario, b.load

    def run(args, target, name):
        if time.time() > float(os.environ.get("LAST_START", "inf")):
            return print(f"{name} SKIPPED")
        try:
            plain(args, target, name)
            if args.rides:
                written = sum(metrics(n)["archive_written_bytes_total"] for n in target.nodes() if n["role"] == "storage")
                print(f"archived {written / 1e6:.0f}MB lag {target.writer_metric('archive_lag_milliseconds'):.0f}ms")
            if name == "kill":
                print("stall", max(s["payments"]["longest_stall_ms"] for s in json.load(open("kill.json"))["timeline"][args.warmup:]))
        except (Exception, SystemExit) as error:
            print(f"{name} FAILED {str(error)[-130:]}")

    def load_and_archive(args, target):
        load(args, target)
        if args.rides and not args.scenarios:
            args.cold = False
            backup.restart(args, target, True)
            print(f"first backup {backup.until_archived(args, target):.0f} s")
            target.settle(10)

    b.run_scenario, b.load = run, load_and_archive
    b.main()


def part(name, limit, options):
    folder, began = os.path.abspath("ledger-" + name), time.time()
    if TINY:
        options = options.replace("@250000", "@500") + " --riders 1000 --rate 500 --lookups 200 --warmup 1 --cache-mb 100 --seconds " + "26"[name == "other"]
    command = f"timeout -s INT -k 6 {limit * (4 if TINY else 1)} python3 -u {__file__} one {COMMON} --port {PORT + 100 * (name == 'aged')} --keep {folder} {options}"
    with open(f"{name}.log", "w") as log:
        code = subprocess.run(command.split() + ["--up=--journal-mb 32 --groups 8"] * bool(TINY), stdout=log, stderr=log).returncode
    if code:
        subprocess.run(["timeout", "15", BINARY, "down", "--dir", folder + "/cluster"], capture_output=True)
    if name != "aged":
        shutil.rmtree(folder, ignore_errors=True)
    os.sync() if not TINY else None
    text = Path(f"{name}.log").read_text()
    for old, new in [(r"(?m)^load: .* rows in (\d+) s.*\n", r"load \1s "), (r", so its costs.*", ""), (r" refused 0", ""), (r" us \d+ MB", "us"), (r" each, \d+% hedged", ""),
                     (r"; [\d.]+ probes each[^;]*", ""), (r"; \d+ pages/s[^;]*; [^;]*segment", ""), (r"back to twice.*?\); ", ""), ("cores ", ""), ("writer ", "W"), ("storage ", "S"), ("replica ", "R"), ("stolen ", "st"), ("busy ", "b"),
                     (r"p50 (\S+) p99 ", r"\1/"), (r" p99\.9 ", "/"), (";", ""), (" B", "B"), ("new orders a minute,", "no"), (" transactions", ""), ("the load began ", ""), (r"(?m)^.*NOTICE.*\n", "")]:
        text = re.sub(old, new, text)
    text = text.strip()
    return f"[{name} {time.time() - began:.0f}s rc{code}] {text if len(text) < 620 else text[:460] + '...' + text[-150:]}"


def aged():
    riders = int(Path("../riders").read_text())
    return f"--rides {2 if TINY else 600} --riders {riders} --cache-mb {150 * riders // 200000}"


mode = sys.argv.pop(1)
if mode == "one":
    one()
elif mode == "prepare":
    said = part("aged", 300, aged() + " --loaders 3 --settle 20")
    Path("prepared").write_text(said[:16] + said[-28:])
    print(said)
else:
    with open("../rounds", "a") as rounds:
        done = rounds.tell()
        rounds.write("x")
    ends = time.time() + (int(Path("../deadline").read_text()) - time.time()) / (6 - done)
    print(aged(), Path("prepared").read_text(), f"free {shutil.disk_usage('.').free >> 30}G budget {ends - time.time():.0f}s")
    print(part("aged", 90, aged() + " --lookups 50000 --warmup 10 --seconds 20 steady"), flush=True)
    print(part("15", 70, "--riders 10000000 --replicas 15 --cache-mb 2048 --warmup 5 --seconds 10 steady"), flush=True)
    os.environ["LAST_START"] = str(ends + 3 * (5 - done))
    print(part("peak", 120, "--warmup 2 --seconds 5 peak-at@250000 peak-at@300000 peak plain@150000"), flush=True)
    if time.time() < float(os.environ["LAST_START"]):
        print(part("other", 90, "--riders 1000000 --clients 256 --lookups 5000 --seconds 5 --save . sysbench assorted@orm tpcc@16@128 kill"))
    print("left running:", subprocess.run(["pgrep", "-cx", "-r", "R,S,D", "ledgerline"], capture_output=True, text=True).stdout.strip())
