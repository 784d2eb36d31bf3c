#!/usr/bin/env python3
"""Stock pgbench on a new Ledgerline cluster and then on PostgreSQL, each with a quorum of four of six copies.

Prints the rates of both for pgbench's built-in scripts, in the simple and the prepared protocol, and fails
if either's balances do not add up. PG_BIN names the directory of the PostgreSQL to compare with (scripts/peer.sh).
The peer uses no TLS, so Ledgerline uses none either, unless --tls is given.

    PG_BIN=/usr/lib/postgresql/18/bin scripts/benchmark_pgbench.py --clients 1 64 256
"""

import argparse
import itertools
import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmark_rig import Ledgerline, Peer, output

# A script, a protocol and a number of clients.
Case = tuple[str, str, int]

CACHE_MB = 8192
SETTLE_SECONDS = 10
TOTALS = """SELECT (SELECT count(*) FROM pgbench_history), (SELECT coalesce(sum(delta), 0) FROM pgbench_history),
    (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers), (SELECT sum(bbalance) FROM pgbench_branches)"""


def run_cases(args: argparse.Namespace, target: Ledgerline | Peer, cases: list[Case]) -> dict[Case, float]:
    """Loads the tables, and returns each case's transactions a second."""
    dsn = target.dsn
    output("pgbench", "-i", "-q", "-I", "dtGvp", "-s", args.scale, dsn, stderr=subprocess.DEVNULL)
    target.settle(SETTLE_SECONDS)
    rates, acknowledged = {}, 0
    for script, protocol, clients in cases:
        threads = min(clients, args.threads)
        report = output("pgbench", "-n", "-b", script, "-M", protocol, "-c", clients, "-j", threads, "-T", args.seconds, dsn)
        rates[script, protocol, clients] = float(re.findall(r"^tps = ([0-9.]+)", report, flags=re.MULTILINE)[0])
        if script == "tpcb-like":
            acknowledged += int(re.findall(r"actually processed: (\d+)", report)[0])
    count, *sums = output("psql", dsn, "-XAtc", TOTALS).strip().split("|")
    if int(count) != acknowledged or len(set(sums)) != 1:
        sys.exit(f"{acknowledged} transactions were acknowledged and {count} were made, with the sums {sums}")
    return rates


def measure(args: argparse.Namespace, kind: type[Ledgerline | Peer], cases: list[Case]) -> tuple[str, dict[Case, float]]:
    """Starts a server of this kind, and returns its version and its rates."""
    with tempfile.TemporaryDirectory(prefix="ledgerline-pgbench-") as parent:
        Path(parent).chmod(0o755)
        target = kind(args, Path(parent) / "cluster")
        try:
            target.run_with(CACHE_MB, cold=False)
            return output("psql", target.dsn, "-XAtc", "SHOW server_version").strip(), run_cases(args, target, cases)
        finally:
            target.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--scale", type=int, default=100, help="pgbench's scale, which is also the number of hot rows")
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 64, 256])
    parser.add_argument("--threads", type=int, default=max(1, (os.cpu_count() or 1) // 2), help="pgbench's threads")
    parser.add_argument("--seconds", type=int, default=10, help="for each case")
    parser.add_argument("--port", type=int, default=5440)
    parser.add_argument("--tls", action="store_true", help="Ledgerline uses TLS, as it does by default")
    args = parser.parse_args()
    args.replicas, args.storage_nodes, args.cache_mb, args.up = 0, 6, CACHE_MB, "" if args.tls else "--no-tls"
    # Being told to stop must not leave a cluster running.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    cases = list(itertools.product(["tpcb-like", "select-only"], ["simple", "prepared"], args.clients))
    (_, ours), (version, theirs) = measure(args, Ledgerline, cases), measure(args, Peer, cases)
    print(f"Transactions a second at scale {args.scale}, beside PostgreSQL {version}")
    print(f"{'script':13}{'protocol':9}{'clients':>8}{'Ledgerline':>12}{'PostgreSQL':>12}{'ratio':>7}")
    for case in cases:
        script, protocol, clients = case
        print(f"{script:13}{protocol:9}{clients:8}{ours[case]:12,.0f}{theirs[case]:12,.0f}{ours[case] / theirs[case]:7.2f}")


if __name__ == "__main__":
    main()
