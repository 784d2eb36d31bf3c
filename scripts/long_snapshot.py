#!/usr/bin/env python3
"""Shows the disk that one snapshot on a replica holds while the same rows are updated without end.

It prints a line for every few passes over the table, and at the end checks what the snapshot sees.
"""

import argparse
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from rebuild import Cluster, total

UPDATERS = 4
ROWS_PER_UPDATE = 10_000
SUMMARY = "SELECT count(*), sum(passes), max(token::text) FROM accounts;"


def update_all(cluster: Cluster, rows: int) -> None:
    def update(first: int) -> None:
        cluster.sql(f"UPDATE accounts SET passes = passes + 1, token = gen_random_uuid() WHERE id > {first} AND id <= {first + ROWS_PER_UPDATE}")

    with ThreadPoolExecutor(UPDATERS) as pool:
        list(pool.map(update, range(0, rows, ROWS_PER_UPDATE)))


def ask(session: subprocess.Popen[str], sql: str) -> str:
    assert session.stdin and session.stdout
    print(sql, file=session.stdin, flush=True)
    return str(session.stdout.readline().strip())


def measure(cluster: Cluster, args: argparse.Namespace) -> None:
    cluster.sql(f"""CREATE TABLE accounts (id bigint PRIMARY KEY, passes bigint, token uuid);
        INSERT INTO accounts SELECT i, 0, gen_random_uuid() FROM generate_series(1, {args.rows}) i""")
    nodes = {node["role"]: node for node in cluster.status()["nodes"]}
    replica = nodes["replica"]["dsn"]
    pipe = subprocess.PIPE
    with subprocess.Popen(["psql", replica, "-XAtq"], text=True, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT) as report:
        # A new writer keeps all the log until it has had time to hear from every replica.
        time.sleep(11)
        before = ask(report, SUMMARY if args.no_snapshot else f"BEGIN ISOLATION LEVEL REPEATABLE READ; {SUMMARY}")
        print("passes; then MB for one copy: log since the snapshot, layers, held for the snapshot")
        for done in range(1, args.passes + 1):
            update_all(cluster, args.rows)
            if done % max(1, args.passes // 10) == 0:
                layers, held = (total(cluster.storage("abc"), f"storage_{name}_bytes") / 6e6 for name in ("live", "held"))
                print(f"{done:5} {total([nodes['writer']], 'oldest_snapshot_log_bytes') / 1e6:7.0f} {layers:7.0f} {held:7.0f}", flush=True)
        began = time.time()
        after = ask(report, SUMMARY)
        print(f"the replica scanned the table in {time.time() - began:.2f} s")
        if after != before and not args.no_snapshot:
            raise SystemExit(f"the snapshot saw {before}, and then {after}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--passes", type=int, default=100)
    parser.add_argument("--no-snapshot", action="store_true", help="show the same load with no snapshot open")
    parser.add_argument("--up", default="--groups 4 --journal-mb 32", help="options of `ledgerline up`")
    parser.add_argument("--port", type=int, default=5440)
    args = parser.parse_args(namespace=argparse.Namespace(mb=2560))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="ledgerline-snapshot-") as folder, Cluster(args, folder, args.up, replicas=1) as cluster:
        measure(cluster, args)


if __name__ == "__main__":
    main()
