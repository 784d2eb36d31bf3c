"""Upgrades a cluster with every node stopped, which is the only way from release 0.1.0.

The old release takes payments, and is killed while it does. This build must then open the volume by itself, with every payment that was
acknowledged and a balanced ledger, take more payments through a failover, and pass `verify`. It ends with PASS.
"""

import argparse
import itertools
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from from_release import PATIENCE_SECONDS, Site, column, connect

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


def upgrade(old: Site, new: Site, port: int) -> None:
    old.up("--port", port, "--groups=12", "--cache-mb=128", "--journal-mb=32")
    old.run("bench", "--riders", RIDERS, "--rate", 500, "--clients", 20, "--seconds", 5)
    before = old.status()
    keys, acknowledged = itertools.count(FIRST_KEY), set[int]()
    with ThreadPoolExecutor() as pool:
        payers = [pool.submit(pay_until_killed, str(before["dsn"]), keys, acknowledged) for _ in range(CLIENTS)]
        time.sleep(5)
        old.signal(signal.SIGKILL, before["nodes"])
    for payer in payers:
        payer.result()
    assert len(acknowledged) > 100, "too few payments were made"
    assert old.stopped_within(PATIENCE_SECONDS, (node["name"] for node in before["nodes"])), "the old nodes did not stop"

    new.up()
    dsn = new.status()["dsn"]
    lost = acknowledged - set(column(dsn, "SELECT id FROM payments"))
    assert not lost, f"{len(lost)} acknowledged payments are gone"
    new.run("status", "--wait", 90)
    with subprocess.Popen(new.command_line(*"bench --rate 500 --clients 20 --seconds 10 --quiet".split())) as bench:
        time.sleep(5)
        new.run("switchover")
    assert bench.returncode == 0, "the ledger does not balance, or differs from what clients were told"
    new.run("verify")
    print(f"PASS: {len(acknowledged)} payments were acknowledged in the old release's last seconds, and all were found")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", required=True, help="the earlier release's program")
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--port", type=int, default=18400, help="the first of 100 loopback ports")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="upgrade-") as scratch:
        old, new = (Site(binary, Path(scratch) / "cluster") for binary in (args.old, args.binary))
        try:
            upgrade(old, new, args.port)
        finally:
            new.down()


if __name__ == "__main__":
    main()
