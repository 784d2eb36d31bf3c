"""The scenarios of scripts/benchmark.py that run on other schemas than Farepath's.

`linked` adds indexes, foreign keys and a running balance to that ledger. In `aged`, stock pgbench runs on schemas that
are far larger than memory. Those are in workloads/aged. A script's name begins with that of its schema, which is loaded by plain SQL on first use.
"""

import os
import sys
import tempfile
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from benchmark_rig import ROOT, Ledgerline, Peer, measure, output

FOLDER = ROOT / "workloads/aged"
SCRIPTS = sorted(path.stem for path in FOLDER.glob("*.pgbench"))
# What each transaction adds to its schema's view SCHEMA_done. The other scripts add one.
ADDED = {"charges-batch": 50, **dict.fromkeys(["charges-fetch", "orders-join", "orders-list", "orders-ship"], 0)}


Result = tuple[str, float, dict[str, Counter[str]]]
# Counts the fee accounts' entries whose balance does not follow from the one before. A fee is never zero or less.
BROKEN_BALANCES = """SELECT count(*) FILTER (WHERE balance - amount <> before) FROM (
    SELECT *, lag(balance) OVER (PARTITION BY account ORDER BY {order}) AS before
    FROM entries WHERE account <= 50 AND balance IS NOT NULL) e"""


def run_linked(dsn: str, name: str, run: Callable[[str], Result]) -> Result:
    """linked@SCENARIO[@RATE]: that scenario, with workloads/farepath/linked.sql, which stays in force for later ones.

    With linked-numbered, each entry also draws a number from a sequence while its account is locked.
    """
    kind, _, scenario = name.partition("@")
    psql = ["psql", dsn, "-XAtq", "-v", "ON_ERROR_STOP=1"]
    columns = output(*psql, "-c", "SELECT attname FROM pg_attribute WHERE attrelid = 'entries'::regclass").split()
    if "balance" not in columns:
        output(*psql, "-f", ROOT / "workloads/farepath/linked.sql")
    is_numbered = kind == "linked-numbered"
    if is_numbered and "number" not in columns:
        output(*psql, "-c", "CREATE SEQUENCE entry_numbers", "-c", "ALTER TABLE entries ADD COLUMN number bigint",
               "-c", "ALTER TABLE entries ALTER number SET DEFAULT nextval('entry_numbers')")
    result = run(scenario or "pipelined-deep")
    order = "number NULLS FIRST, balance" if is_numbered else "balance"
    if broken := int(output(*psql, "-c", BROKEN_BALANCES.format(order=order))):
        sys.exit(f"{broken} running balances are wrong")
    return result


def run_aged(args: Namespace, target: Ledgerline | Peer, dsn: str, name: str) -> Result:
    """aged@SCRIPT[@CLIENTS[@RATE]]: flat out, or at that rate. Afterwards the table must have what was acknowledged."""
    script, *numbers = name.split("@")[1:]
    clients, rate = numbers[0] if numbers else args.clients, numbers[1:]
    schema = script.partition("-")[0]

    def sql(*options: object) -> str:
        return output("psql", target.dsn, "-XAtq", "-v", "ON_ERROR_STOP=1", "-v", f"rows={args.aged_rows}", *options).strip()

    def done() -> int:
        return int(sql("-c", f"SELECT * FROM {schema}_done")) if not args.skip_check else 0

    if not sql("-c", f"SELECT to_regclass('{schema}_done')"):
        target.run_with(args.load_cache_mb, cold=False)
        began = time.time()
        sql("-f", FOLDER / f"{schema}.sql", "-c", "ANALYZE")
        print(f"{schema}.sql: loaded in {time.time() - began:.0f} s", flush=True)
        target.settle(args.settle)
    target.run_with(args.cache_mb, cold=not args.warm_storage)
    before = done()
    with tempfile.TemporaryDirectory() as logs:
        command = ["pgbench", "-n", "-M", args.protocol, "-c", clients, "-j", max(1, (os.cpu_count() or 1) // 4), *(f"--rate={it}" for it in rate),
                   "-T", args.warmup + args.seconds + 1, "-D", f"rows={args.aged_rows}", "--log", "--log-prefix", f"{logs}/log",
                   "-f", FOLDER / f"{script}.pgbench", target.dsn]
        begins = time.time() + args.warmup
        text, costs = measure(target, command, begins, args.seconds)
        # A line's third field is its microseconds, and the fifth and sixth say when it ended.
        requests = (line.split() for log in Path(logs).iterdir() for line in log.open())
        waits = sorted(int(it[2]) / 1000 for it in requests if 0 <= int(it[4]) + int(it[5]) / 1e6 - begins < args.seconds)
    acknowledged = int(text.partition("actually processed: ")[2].split()[0]) * ADDED.get(script, 1)
    if not args.skip_check and (added := done() - before) != acknowledged:
        sys.exit(f"{script}: {acknowledged} changes were acknowledged, and {added} were made")
    per_second = len(waits) / args.seconds
    return f"{per_second:.0f}/s p50 {waits[len(waits) // 2]:.1f} p99 {waits[len(waits) * 99 // 100]:.1f}", per_second, costs
