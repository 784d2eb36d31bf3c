#!/usr/bin/env python3
"""Runs grouped calls against ordinary transactions that want the same rows, on real threads, and judges the answers and the tables.

    rivals.py --binary target/release/ledgerline --port 9000 --ways chained --clients pay=8,write_back=4,touch=1

It exits with 1 if it finds something wrong. The clients' roles are the methods of `contenders.Client`.
"""
import argparse
import re
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[2] / "scripts"))
from cluster_rig import LocalCluster, series
from contenders import Client, Plan, Record

EVERYONE = "pay=8,pay_in_transaction=1,bear=2,count=2,write_back=3,touch=1,hold=1,bereave=1,sweep=1,share_key=1,draw=1,fence=1,audit=1"
# Each of these must find no row.
VIOLATIONS = {
    "an account differs from its entries": """SELECT a.id, a.balance, a.n, e.* FROM accounts a
        LEFT JOIN (SELECT account, sum(amount) total, count(*) n FROM entries GROUP BY 1) e ON e.account = a.id
        WHERE (a.balance, a.n) <> (coalesce(e.total, 0), coalesce(e.n, 0))""",
    "a payment lacks its three entries": """SELECT * FROM (SELECT key FROM payments WHERE attempt > 0) p
        FULL JOIN (SELECT key, count(*) n FROM entries GROUP BY 1) e USING (key) WHERE p.key IS NULL OR n IS DISTINCT FROM 3""",
    "a running balance does not chain": """SELECT * FROM (SELECT *, lag(n) OVER w last_n, lag(balance) OVER w last_balance FROM entries
        WHERE n IS NOT NULL WINDOW w AS (PARTITION BY account ORDER BY n)) e WHERE n = last_n OR n = last_n + 1 AND balance <> last_balance + amount""",
    "ids are not in the order of the account's lock": """SELECT * FROM (SELECT *, lag(id) OVER (PARTITION BY account ORDER BY n) last_id
        FROM entries WHERE id IS NOT NULL) e WHERE id <= last_id""",
    "an id passed one that was drawn under an earlier lock": """SELECT * FROM fences f
        JOIN entries e ON (e.account, e.n) = (f.account, f.n + 1) WHERE e.id < f.id""",
    "an id is repeated or has no number": "SELECT * FROM entries e LEFT JOIN numbers n USING (id) WHERE e.id IS NOT NULL AND n.key IS DISTINCT FROM e.key",
    "an id was not drawn": "SELECT id FROM numbers WHERE id > (SELECT last_value FROM entry_ids)",
    "a child has no parent": "SELECT * FROM children WHERE coalesce(parent, code) NOT IN (SELECT id FROM parents)",
    "a unit was lost or counted twice": """SELECT * FROM (SELECT (SELECT coalesce(sum(n), 0) FROM counters) + (SELECT coalesce(sum(n), 0) FROM swept) found,
        (SELECT count(*) FROM added) added) s WHERE found <> added""",
}


def paths_taken(cluster: LocalCluster) -> list[str]:
    """The writer's counts of forecasts, rechecks and probes, which show what a run has tested."""
    counts = series(cluster.members("writer")[0]["http"])
    return [f"{name} {count:.0f}" for name, count in counts.items() if re.fullmatch(r"engine_\w*(forecasts|rechecks|probes)_total", name)]


def depose_writer(cluster: LocalCluster, by: signal.Signals) -> None:
    writer = cluster.members("writer")[0]
    cluster.signal(by, [writer])
    time.sleep(3)
    if by == signal.SIGSTOP:
        cluster.signal(signal.SIGCONT, [writer])
    else:
        cluster.start(writer["name"])


def load(link: psycopg.Connection[Any], options: argparse.Namespace) -> None:
    link.execute((Path(__file__).parent / "schema.sql").read_text())
    link.execute("INSERT INTO accounts SELECT i, 0, 0, 0 FROM generate_series(0, %s::int) i", [options.accounts])
    link.execute("INSERT INTO parents SELECT i, i FROM generate_series(0, %s::int) i", [options.accounts])
    link.execute("INSERT INTO payments SELECT k, md5(k::text), 0, 0 FROM (SELECT md5(i::text)::uuid k FROM generate_series(0, %s::int - 1) i ORDER BY 1) s",
                 [options.old_payments])
    if options.stream:
        link.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")


def judge_answers(link: psycopg.Connection[Any], records: list[Record]) -> list[str]:
    stored = dict(link.execute("SELECT key::text, attempt FROM payments").fetchall())
    paid = (payment for record in records for payment in record.paid)
    findings = [f"attempt {attempt} paid {key}, which has {stored.get(key)}" for key, attempt in paid if stored.get(key) != attempt]
    return findings + [f"{key} was called a repeat, and is not there" for record in records for key in record.repeated if key not in stored]


def judge_stream(link: psycopg.Connection[Any]) -> list[str]:
    """Each transaction in the stream must leave the balances at a sum of zero, and the last must leave the table's."""
    update = re.compile(r"table public\.accounts: UPDATE: id\[integer\]:(\d+) balance\[numeric[^]]*\]:(\S+) n\[bigint\]:(\d+)")
    accounts: dict[int, tuple[int, int]] = {}
    findings, total = [], 0
    while changes := link.execute("SELECT data FROM pg_logical_slot_get_changes('audit', NULL, 100000)").fetchall():
        for (change,) in changes:
            if found := update.match(change):
                account, cents, n = int(found[1]), int(found[2].replace(".", "")), int(found[3])
                last_cents, last_n = accounts.get(account, (0, 0))
                accounts[account], total = (cents, n), total + cents - last_cents
                if n - last_n not in (0, 1):
                    findings.append(f"the stream takes account {account} from {last_n} to {n}")
            elif change.startswith("COMMIT") and total:
                findings.append(f"the stream's balances sum to {total} cents at {change}")
    stored = link.execute("SELECT id, (balance * 100)::bigint, n FROM accounts").fetchall()
    return findings + [f"the stream leaves account {account} wrong" for account, *row in stored if accounts.get(account, (0, 0)) != tuple(row)]


def check(cluster: LocalCluster, options: argparse.Namespace) -> list[str]:
    cluster.up(f"--port={options.port}", "--storage-nodes=6", "--replicas=1", "--groups=8", "--journal-mb=64", "--no-tls",
               f"--cache-mb={options.cache_mb}", f"--spill-bytes={options.spill_bytes}", f"--threads={options.threads}")
    dsn = cluster.status()["dsn"]
    with psycopg.connect(dsn, autocommit=True) as link:
        load(link, options)
    plan = Plan(dsn, time.time() + options.seconds, options.seed, options.accounts, options.old_payments,
                options.ways.split(","), options.depth, options.failovers > 0)
    roles = [role for role, count in (part.split("=") for part in options.clients.split(",")) for _ in range(int(count))]
    with ProcessPoolExecutor(len(roles)) as pool:
        running = [pool.submit(Client(plan, number).run, role) for number, role in enumerate(roles)]
        for failover in range(options.failovers):
            time.sleep(max(1, options.seconds / (options.failovers + 1) - 3))
            depose_writer(cluster, [signal.SIGKILL, signal.SIGSTOP][failover % 2])
        records = [client.result() for client in running]
    print(f"paid {sum(len(record.paid) for record in records)}, repeated {sum(len(record.repeated) for record in records)};",
          dict(sorted(sum((record.counts for record in records), Counter()).items())))
    findings = [finding for record in records for finding in record.findings]
    with psycopg.connect(dsn, autocommit=True) as link:
        grouped = link.execute("""SELECT left(query, 24), grouped_calls, left_calls, last_left_because FROM ledgerline_grouped_statements
            WHERE grouped_calls + left_calls > 99""")
        print(*grouped, paths_taken(cluster), sep="\n")
        findings += [f"{what}: {rows}" for what, sql in VIOLATIONS.items() if (rows := link.execute(f"{sql} LIMIT 3").fetchall())]
        findings += judge_answers(link, records) + (judge_stream(link) if options.stream else [])
    if (verified := cluster.tool("verify")).returncode:
        findings.append(f"verify: {verified.stdout[-600:]} {verified.stderr[-600:]}")
    return findings + cluster.logged("panicked")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="target/release/ledgerline")
    parser.add_argument("--clients", default=EVERYONE, help="how many have each role; add alter=1 for DDL")
    parser.add_argument("--ways", default="blindly,chained,numbered", help="how payments write their entries")
    parser.add_argument("--stream", action="store_true", help="judge the change stream too")
    numbers = dict(port=9000, seconds=20, seed=1, accounts=5000, old_payments=0, depth=32, failovers=0, threads=4, cache_mb=256, spill_bytes=256 << 20)
    for name, default in numbers.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    options = parser.parse_args()
    cluster = LocalCluster(options.binary, tempfile.mkdtemp(prefix="rivals-"))
    try:
        findings = check(cluster, options)
    finally:
        cluster.down()
        shutil.rmtree(cluster.dir)
    print(*(finding[:500] for finding in findings[:12]), f"BROKEN: {len(findings)} findings" if findings else "ok", sep="\n")
    sys.exit(1 if findings else 0)


if __name__ == "__main__":
    main()
