"""Upgrades a cluster with every node stopped, which is the only way from release 0.1.0.

The old release takes payments, and is killed while it does. This build must then open the volume by itself, with every payment that was
acknowledged and a balanced ledger, take more payments through a failover, and pass `verify`. It ends with PASS.
"""

import argparse
import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from from_release import column, connect, must, run, until

RIDERS, CLIENTS = 10_000, 4
# `bench` makes no key this low.
FIRST_KEY = 1
RIDER, DRIVER, CITY = 100_000_001, 1001, 1


def pay_until_killed(dsn: str, keys: "itertools.count[int]", acknowledged: set[int]) -> None:
    with connect(dsn) as link:
        try:
            for key in keys:
                link.execute(f"SELECT pay_ride({key}, {RIDER}, {DRIVER}, {CITY}, 50)")
                acknowledged.add(key)
        except psycopg.OperationalError:
            return


def upgrade(old: str, new: str, folder: Path, port: int) -> None:
    def status(binary: str) -> dict[str, list[dict[str, int]]]:
        return json.loads(run(binary, "status", "--json", "--dir", folder).stdout)

    must(old, "up", "--dir", folder, "--port", port, "--detach", "--groups=12", "--cache-mb=128", "--journal-mb=32")
    must(old, "bench", "--dir", folder, "--riders", RIDERS, "--rate", 500, "--clients", 20, "--seconds", 5)
    before = status(old)
    keys, acknowledged = itertools.count(FIRST_KEY), set[int]()
    with ThreadPoolExecutor() as pool:
        payers = [pool.submit(pay_until_killed, str(before["dsn"]), keys, acknowledged) for _ in range(CLIENTS)]
        time.sleep(5)
        for node in before["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
    for payer in payers:
        payer.result()
    assert len(acknowledged) > 100, "too few payments were made"
    assert until(lambda: not any(node["pid"] for node in status(old)["nodes"])), "the old nodes did not stop"

    must(new, "up", "--dir", folder, "--detach")
    dsn = str(status(new)["dsn"])
    lost = acknowledged - set(column(dsn, "SELECT id FROM payments"))
    assert not lost, f"{len(lost)} acknowledged payments are gone"
    must(new, "status", "--wait", 90, "--dir", folder)
    with subprocess.Popen([new, "bench", "--dir", folder, *"--rate 500 --clients 20 --seconds 10 --quiet".split()]) as bench:
        time.sleep(5)
        must(new, "switchover", "--dir", folder)
    assert bench.returncode == 0, "the ledger does not balance, or differs from what clients were told"
    must(new, "verify", "--dir", folder)
    print(f"PASS: {len(acknowledged)} payments were acknowledged in the old release's last seconds, and all were found")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", required=True, help="the earlier release's program")
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--port", type=int, default=18400, help="the first of 100 loopback ports")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="upgrade-") as scratch:
        try:
            upgrade(args.old, args.binary, Path(scratch) / "cluster", args.port)
        finally:
            run(args.binary, "down", "--dir", Path(scratch) / "cluster")


if __name__ == "__main__":
    main()
