#!/usr/bin/env python3
"""Runs the tests of the bugs that are still open. Each is expected to fail.

A test that passes is named, so that its bug can be closed. Many of these tests race, time something or need root, so one pass proves
little and does not fail the run. A test that cannot tell does fail it, since such a test has usually gone out of date.
"""
import argparse
import os
import queue
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FAILS, PASSES, UNDECIDED, SKIPPED = "still fails", "NOW PASSES", "undecided", "skipped"
ROOT = Path(__file__).resolve().parents[2]
# The programs that `scripts/setup.sh` does not install, by the variables that name them.
OPTIONAL = {"PG18BIN": "the folder of PostgreSQL 18's programs", "OLD_LEDGERLINE": "a build of 0.1.0", "LEDGERLINE_0_2_0": "a build of 0.2.0",
            "LEDGERLINE_0_3_0": "a build of 0.3.0", "LEDGERLINE_24123688": "a build of that commit"}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("ids", nargs="*", help="such as V1, or V for all of that letter; all by default")
parser.add_argument("--binary", default="target/quick/ledgerline")
parser.add_argument("--control", action="store_true", help="leave each test's trigger out, so that it should pass")
parser.add_argument("--port", type=int, default=17000, help="each job takes 100 loopback ports from here up")
parser.add_argument("--jobs", type=int, default=max(1, min(12, len(os.sched_getaffinity(0)) // 2)))
parser.add_argument("--timeout", type=int, default=300, help="seconds for one test")
parser.add_argument("--budget", type=int, default=600, help="seconds after which no further test is started")
args = parser.parse_args()

programs = {
    "CHECKOUT": ROOT,
    "PYTHONPATH": ROOT / "scripts",
    "PGBIN": max(Path("/usr/lib/postgresql").glob("*/bin")),
    "VERSITYGW": ROOT / "target/s3/versitygw",
    "PGBOUNCER": ROOT / "target/pgbouncer/usr/sbin/pgbouncer",
}
environment = {name: str(path) for name, path in programs.items()} | dict(os.environ)
deadline = time.monotonic() + args.budget
ports: queue.Queue[int] = queue.Queue()
for job in range(args.jobs):
    ports.put(args.port + 100 * job)


def is_wanted(case: Path) -> bool:
    return not args.ids or bool({case.name[0], case.name.split("-")[0]} & set(args.ids))


def reason_to_skip(case: Path) -> str | None:
    if time.monotonic() > deadline:
        return "there was no time left to start it"
    text = case.read_text()
    if (needed := re.search(r"It takes up to (\d+) s", text)) and int(needed[1]) > args.timeout:
        return f"it needs --timeout {needed[1]}"
    return next((f"set {name} to {what}" for name, what in OPTIONAL.items() if name in text and name not in environment), None)


def run(case: Path) -> str:
    if reason := reason_to_skip(case):
        print(f"{SKIPPED:11} {case.stem}: {reason}", flush=True)
        return SKIPPED
    port, began = ports.get(), time.monotonic()
    # An interrupt, unlike a kill, lets the test stop its cluster.
    command = ["timeout", "--foreground", "--signal=INT", "--kill-after=60", str(args.timeout), sys.executable, str(case),
               "--binary", str(Path(args.binary).resolve()), "--port", str(port), *["--control"] * args.control]
    done = subprocess.run(command, capture_output=True, text=True, errors="replace", env=environment)
    ports.put(port)
    lines = (done.stdout.strip() or done.stderr.strip() or "it printed nothing").splitlines()
    word, _, evidence = next((line for line in lines if line.startswith(("ok ", "BROKEN "))), "- " + lines[-1]).partition(" ")
    result = {(0, "ok"): PASSES, (1, "BROKEN"): FAILS}.get((done.returncode, word), UNDECIDED)
    print(f"{result:11} {case.stem} ({time.monotonic() - began:.0f} s): {evidence[:200]}", flush=True)
    return result


cases = sorted(filter(is_wanted, Path(__file__).parent.glob("[A-Z]*.py")))
results = list(ThreadPoolExecutor(args.jobs).map(run, cases))
print("Known bugs:", ", ".join(f"{results.count(result)} {result.lower()}" for result in (FAILS, PASSES, UNDECIDED, SKIPPED)))
if not cases:
    sys.exit("no test has such an id")
sys.exit(1 if UNDECIDED in results else 0)
