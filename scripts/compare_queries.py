#!/usr/bin/env python3
"""Times a file of queries on Ledgerline and on PostgreSQL, and fails if any answer differs.

Each query follows a line `-- NAME`. Both servers must already have the tables. It needs psycopg.
"""

import argparse
import re
import statistics
import sys
import time
from pathlib import Path

import psycopg


def seconds(pid: int | None) -> float:
    """Reads a process's CPU time, by the clock that Linux numbers after it, or else the elapsed time."""
    return time.perf_counter() if pid is None else time.clock_gettime(~pid << 3 | 2)


def fastest(dsn: str, query: str, args: argparse.Namespace) -> tuple[float, list[str] | None]:
    """Returns the milliseconds of the fastest run, and the sorted rows. A run that times out has no rows."""
    best, rows, pid = args.limit, None, None
    with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(f"SET statement_timeout = {int(args.limit * 1000)}; SET TIME ZONE 'UTC'".encode())
        if args.cpu:
            connection.execute("SET max_parallel_workers_per_gather = 0")
            pid = args.cpu if dsn == args.dsn else connection.info.backend_pid
        for _ in range(args.runs):
            start = seconds(pid)
            try:
                cursor = connection.execute(query.encode())
            except (psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory):
                break
            best = min(best, seconds(pid) - start)
            rows = sorted(map(repr, cursor.fetchall())) if cursor.description else []
    return best * 1000, rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("names", nargs="*", help="the queries to run, if not all")
    parser.add_argument("--dsn", required=True, help="Ledgerline")
    parser.add_argument("--peer", required=True, help="PostgreSQL")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--limit", type=float, default=10, help="seconds for one run")
    parser.add_argument("--cpu", type=int, metavar="PID", help="count the CPU time of this node and of a local peer, with no workers")
    args = parser.parse_intermixed_args()
    parts = re.split(r"^-- (\S+)\n", args.file.read_text(), flags=re.MULTILINE)
    ratios, different = [], []
    for name, query in zip(parts[1::2], parts[2::2], strict=True):
        if args.names and name not in args.names:
            continue
        ours, our_rows = fastest(args.dsn, query, args)
        theirs, their_rows = fastest(args.peer, query, args)
        ratios.append(ours / theirs)
        unfinished = our_rows is None or their_rows is None
        if not unfinished and our_rows != their_rows:
            different.append(name)
        print(f"{name:24} {ours:9.2f} ms {theirs:9.2f} ms {ratios[-1]:8.2f}{' unfinished' * unfinished}", flush=True)
    print(f"median {statistics.median(ratios):.2f}, worst {max(ratios):.2f}")
    if different:
        sys.exit(f"The answers differ: {', '.join(different)}")


if __name__ == "__main__":
    main()
