#!/usr/bin/env python3
"""benchmark.py with the switches of crates/log/src/race.rs. RACE lists each scenario's letters, and `p` profiles the writer."""

import os
import re
import subprocess
import threading
from pathlib import Path

import benchmark

SWITCHES = os.environ["RACE"].split()
run_scenario, describe_costs = benchmark.run_scenario, benchmark.describe_costs


def brief(costs, rate):
    line = describe_costs(costs, rate)
    line = re.sub(r"; log (\d+) B[^;]*", r"; log \1", line)
    line = re.sub(r"; [^;]*messages each[^;]*|; [^;]*waits each[^;]*| \d+ MB|, \d+ filters/s made in bulk| of [\d.]+ blocks[^;]*|answered by a |for the writer's | each| times", "", line)
    return f"{line}; unpacks {costs.get('writer', {}).get('unpacks', 0) / max(rate, 1):.2f}"


def run(args, target, name):
    letters = SWITCHES.pop(0)
    Path("/tmp/race-proofs").write_text(letters)
    target.run_with(args.cache_mb, args.cold)
    if "p" in letters:
        command = f"perf record -q -F 499 -o /tmp/race.perf -p {target.writer()['pid']} -- sleep 3"
        threading.Timer(6 + args.warmup, subprocess.run, [command.split()]).start()
    print(letters, end=" ")
    run_scenario(args, target, name)


benchmark.run_scenario, benchmark.describe_costs = run, brief
benchmark.main()
