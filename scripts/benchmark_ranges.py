#!/usr/bin/env python3
"""Times the work that is split by key range, on a ledger that is far larger than the cache.

Each job is run alone, and with --rate also beside payments, whose p99 is then printed too.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from cluster_rig import Testbed

SCAN = "SELECT count(*), sum(fare) FROM payments WHERE fare > 2500"
GROUP = "SELECT driver % 1000, count(*), sum(fare) FROM payments GROUP BY 1 ORDER BY 1"
JOIN = "SELECT kind, sum(fare) FROM payments LEFT JOIN accounts a ON a.id = driver GROUP BY 1"
ALONE = "SET max_parallel_workers_per_gather = 0"


def psql(bed: Testbed, *statements: str) -> str:
    command = ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", bed.dsn, *(f"--command={it}" for it in statements)]
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout.strip()


def seconds(job: Callable[[], object]) -> float:
    began = time.monotonic()
    job()
    return time.monotonic() - began


def p99_beside(bed: Testbed, rate: int, duration: int, job: Callable[[], object]) -> str:
    """Repeats the job for as long as some payments take."""
    with tempfile.NamedTemporaryFile() as result:
        options = ["-R", rate, "-T", duration, "--warmup", 1, "-c", 64, "-j", 2, "--check", "payments", "-q", "--json", result.name]
        with subprocess.Popen(bed.command_line("bench", *options), stdout=subprocess.DEVNULL) as payments:
            times = []
            while payments.poll() is None:
                times.append(seconds(job))
        if payments.returncode:
            raise SystemExit("the payments failed their check")
        return f"p99 {json.load(result)['overall']['payments']['p99_ms']:.1f} ms beside it, which took up to {max(times):.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--port", type=int, default=24300)
    parser.add_argument("--riders", type=int, default=100_000)
    parser.add_argument("--rides", type=int, default=200)
    parser.add_argument("--cache-mb", type=int, default=128)
    parser.add_argument("--rate", type=int, default=0, help="payments a second")
    parser.add_argument("--seconds", type=int, default=5, help="how long the payments last, after a second of warm-up")
    parser.add_argument("jobs", nargs="*", help="the names of some jobs; by default, all")
    args = parser.parse_args()
    up = ["--cache-mb", args.cache_mb, "--replicas", 0, "--journal-mb", 256]
    with tempfile.TemporaryDirectory() as folder, Testbed(args.binary, Path(folder, "cluster"), args.port, up) as bed:
        bed.run("bench", "--riders", args.riders, "--rides", args.rides, "-T", 0, "-q")
        rows, size = args.riders * args.rides, int(psql(bed, "SELECT pg_relation_size('payments')"))
        print(f"payments has {rows:,} rows in {size / 1e6:,.0f} MB")
        dump = Path(folder, "rows")

        def sql(*statements: str) -> Callable[[], object]:
            return lambda: psql(bed, *statements)

        def measure(name: str, job: Callable[[], object], beside: bool = False) -> None:
            if not args.jobs or name in args.jobs:
                took = seconds(job)
                print(f"{name}: {took:.2f} s, {rows / took / 1e6:.2f} million rows/s, {size / took / 1e6:,.0f} MB/s", flush=True)
                if beside and args.rate:
                    later.append((name, job))

        later: list[tuple[str, Callable[[], object]]] = [("nothing", lambda: time.sleep(0.1))]
        if not args.jobs and any(psql(bed, query) != psql(bed, ALONE, query) for query in [GROUP, JOIN]):
            raise SystemExit("workers changed an answer")
        measure("scan-alone", sql(ALONE, SCAN))
        measure("scan", sql(SCAN), beside=True)
        measure("group", sql(GROUP))
        measure("join", sql(JOIN))
        measure("check", sql("BEGIN", "ALTER TABLE payments ADD CHECK (driver > 0)", "ROLLBACK"))
        if not args.jobs or "copy" in args.jobs:
            psql(bed, f"\\copy payments TO {dump}", "CREATE TABLE restored (LIKE payments)")
        measure("copy", sql(f"\\copy restored FROM {dump}"))
        measure("add-key", sql("ALTER TABLE restored ADD PRIMARY KEY (id)"))
        drop = "SET client_min_messages = error; DROP INDEX IF EXISTS by_rider"
        measure("index", sql(drop, "CREATE INDEX by_rider ON payments (rider)"))
        measure("concurrently", sql(drop, "CREATE INDEX CONCURRENTLY by_rider ON payments (rider)"), beside=True)
        later.append(("an index", lambda: time.sleep(0.1)))
        measure("verify", lambda: bed.run("verify", "--table", "payments"), beside=True)
        for name, job in later if args.rate else []:
            print(f"{name}: {p99_beside(bed, args.rate, args.seconds, job)}", flush=True)


if __name__ == "__main__":
    main()
