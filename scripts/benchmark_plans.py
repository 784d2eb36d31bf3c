#!/usr/bin/env python3
"""Times ordinary ledger queries on Ledgerline and on PostgreSQL, and fails if any answer differs.

The cases are those in which a poor plan reads a whole table: locking reads, lists of keys, first pages, sliding windows,
joins by a range, a cached plan, look-ups in the catalog, and a job queue. Everything is in the schema `marketplace`,
which the first run loads on both servers. A run then takes about a minute. It needs psycopg and pgbench.
Most cases take little more than a round trip, so use a quiet machine, and TLS on both servers or on neither.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psycopg

Connection = psycopg.Connection[tuple[object, ...]]
# A case takes a server's address, and returns the milliseconds of one operation and its answer.
Case = Callable[[str], tuple[float, object]]

OPTIONS = "-c search_path=marketplace -c timezone=UTC -c statement_timeout=300s -c client_min_messages=warning"
SCHEMA = Path(__file__).parent.parent / "workloads/marketplace/schema.sql"
RUNS = 15
SECONDS_PER_QUERY = 1
QUEUE_SECONDS = 4
CATALOG_CALLS = 300


def pairs(count: int) -> str:
    return ", ".join(f"({n * 97}, '{['EUR', 'PLN', 'JPY', 'USD'][n % 4]}')" for n in range(count))


OLDEST = "SELECT id FROM payment WHERE status = 'settled' ORDER BY made LIMIT 10"
HOUR = "SELECT id FROM payment WHERE status = 'settled' AND made BETWEEN '2026-06-01' AND '2026-06-01 01:00' ORDER BY id"
PAYER = "SELECT id FROM payment WHERE merchant = 1 AND made > '2026-01-01' AND payer = 4729 ORDER BY id"
BALANCES = "SELECT account FROM balance WHERE (account, currency) IN ({}) ORDER BY account FOR UPDATE"
WINDOW = "SELECT sum(s) FROM (SELECT sum(amount) OVER (ORDER BY booked {}) s FROM entry WHERE account = 0 AND booked < '2026-03-01') w"
RATES = "SELECT sum(p.amount * r.rate) FROM payment p JOIN rate r ON r.currency = p.currency AND p.made >= r.since AND p.made < r.until WHERE {}"
QUERIES = {
    "lock-oldest": OLDEST + " FOR UPDATE SKIP LOCKED",
    "lock-oldest-control": OLDEST,
    "lock-hour": HOUR + " FOR UPDATE",
    "lock-hour-control": HOUR,
    "lock-payer": PAYER + " FOR UPDATE",
    "lock-payer-control": PAYER,
    "pairs-49": BALANCES.format(pairs(49)),
    "pairs-48-control": BALANCES.format(pairs(48)),
    "pairs-1000": BALANCES.format(pairs(1000)),
    "pairs-values-control": BALANCES.format("VALUES " + pairs(1000)),
    "two-lists": "SELECT count(*) FROM payment WHERE tenant IN (0, 1, 2, 3) AND reference IN ('R-1', 'R-2')",
    "skip-scan": "SELECT id FROM payment WHERE reference = 'R-' || md5('5555')",
    "page-tie": "SELECT id FROM payment WHERE merchant = 1 ORDER BY made DESC, amount DESC, id DESC LIMIT 25",
    "page-mixed": "SELECT id FROM payment ORDER BY made DESC, id LIMIT 25",
    "page-join": "SELECT p.id, e.amount FROM payment p LEFT JOIN entry e ON e.payment = p.id ORDER BY p.id DESC, e.id LIMIT 25",
    "page-union": "SELECT * FROM (SELECT id, 'p' k FROM payment UNION ALL SELECT id, 'e' FROM entry) u WHERE id < 900000 ORDER BY id DESC, k LIMIT 25",
    "page-numbered": "SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id DESC) n FROM payment) s WHERE n BETWEEN 26 AND 50",
    "page-control": "SELECT id FROM payment WHERE (made, id) < ('2026-03-01', 170000) ORDER BY made DESC, id DESC LIMIT 50",
    "window-30-days": WINDOW.format("RANGE BETWEEN '30 days' PRECEDING AND CURRENT ROW"),
    "window-to-end": WINDOW.format("ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"),
    "window-control": WINDOW.format("ROWS UNBOUNDED PRECEDING"),
    "rate-join": RATES.format("p.id < 3000"),
    "rate-join-midyear": RATES.format("p.id BETWEEN 500000 AND 500500"),
    "optional-filter": "SELECT id FROM payment WHERE payer = coalesce(77, payer) ORDER BY id DESC LIMIT 25",
}
LOOKUPS = {
    "catalog-function": "FROM pg_proc WHERE proname = 'x'",
    "catalog-table": "FROM pg_class WHERE relname = 't7'",
    "catalog-columns": "FROM pg_attribute WHERE attrelid = 't7'::regclass",
    "catalog-in-function": "has_x()",
}
# Each has its indexes, and the condition and order of a claim.
QUEUES = {
    "queue-two-indexes": ("CREATE INDEX ON job (state); CREATE INDEX ON job (due)", "state = 'ready' AND due <= now() ORDER BY due"),
    "queue-by-id": ("CREATE INDEX ON job (queue, state, due)", "queue = 'payouts' AND state = 'ready' AND due <= now() ORDER BY id"),
    "queue-partial-control": ("CREATE INDEX ON job (due) WHERE state = 'ready'", "state = 'ready' AND due <= now() ORDER BY due"),
}


def connect(dsn: str, prepares: bool = False) -> Connection:
    return psycopg.connect(dsn, autocommit=True, prepare_threshold=0 if prepares else None, options=OPTIONS)


def load(dsn: str) -> None:
    """Loads the schema, unless an earlier run has come to its last step."""
    with connect(dsn) as connection:
        if connection.execute("SELECT to_regproc('marketplace.has_x') IS NOT NULL").fetchone() == (True,):
            return
        columns = ", ".join(f"c{n} int" for n in range(20))
        for step in [
            "DROP SCHEMA IF EXISTS marketplace CASCADE; CREATE SCHEMA marketplace",
            *SCHEMA.read_text().strip().split(";\n"),
            "".join(f"CREATE TABLE t{n} ({columns});" for n in range(500)),
            "CREATE ROLE marketplace_clerk" if not connection.execute("SELECT FROM pg_roles WHERE rolname = 'marketplace_clerk'").rowcount else "",
            "GRANT USAGE ON SCHEMA marketplace TO marketplace_clerk; GRANT SELECT ON payment TO marketplace_clerk",
            "ALTER TABLE payment ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON payment USING (tenant = current_setting('app.tenant')::int)",
            "VACUUM ANALYZE merchant, payment, entry, balance, rate",
            "CREATE FUNCTION has_x() RETURNS bool LANGUAGE sql IMMUTABLE AS $$ SELECT EXISTS (SELECT FROM pg_proc WHERE proname = 'x') $$",
        ]:
            connection.execute(step.encode())


def fastest(connection: Connection, sql: str, values: tuple[str, ...] | None = None) -> tuple[float, object]:
    """Returns the milliseconds of the fastest of several runs, and the rows."""
    times: list[float] = []
    rows = []
    while len(times) < RUNS and sum(times) < SECONDS_PER_QUERY:
        start = time.perf_counter()
        cursor = connection.execute(sql.encode(), values)
        rows = cursor.fetchall() if cursor.description is not None else []
        times.append(time.perf_counter() - start)
    return min(times) * 1000, rows


def query(sql: str, dsn: str, first: str = "") -> tuple[float, object]:
    with connect(dsn) as connection:
        connection.execute(first.encode())
        return fastest(connection, sql)


def rare_after_common(dsn: str) -> tuple[float, object]:
    """Lists the payments of a status that has none, after 40 runs of the same prepared statement for a common one."""
    sql = "SELECT id FROM payment WHERE status = %s ORDER BY made DESC LIMIT 10"
    with connect(dsn, prepares=True) as connection:
        connection.execute("SET plan_cache_mode = force_custom_plan")
        for _ in range(40):
            connection.execute(sql.encode(), ("settled",))
        return fastest(connection, sql, ("refunded",))


def lookup(source: str, dsn: str) -> tuple[float, object]:
    whole, _ = query(f"DO $$ BEGIN FOR i IN 1..{CATALOG_CALLS} LOOP PERFORM {source}; END LOOP; END $$", dsn)
    return whole / CATALOG_CALLS, None


def queue(indexes: str, claim: str, dsn: str) -> tuple[float, object]:
    """Eight workers each add a job, claim the next and delete it, over a backlog of 200,000. Returns the time between jobs."""
    with connect(dsn) as connection:
        for step in [
            "DROP TABLE IF EXISTS job",
            """CREATE TABLE job (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, queue text NOT NULL DEFAULT 'payouts',
               state text NOT NULL DEFAULT 'ready', due timestamptz NOT NULL DEFAULT now())""",
            "INSERT INTO job (due) SELECT now() - interval '1 day' + g * interval '100 ms' FROM generate_series(1, 200000) g",
            indexes,
            "ANALYZE job",
        ]:
            connection.execute(step.encode())
    script = f"""INSERT INTO job DEFAULT VALUES;
        UPDATE job SET state = 'running' WHERE id = (SELECT id FROM job WHERE {claim} LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id \\gset
        DELETE FROM job WHERE id = :id;"""
    command = ["pgbench", "-n", "-M", "prepared", "-c", "8", "-j", "4", "-T", str(QUEUE_SECONDS), "-f", "-", dsn]
    report = subprocess.run(command, input=script, env=os.environ | {"PGOPTIONS": OPTIONS}, capture_output=True, text=True, check=True)
    return 1000 / float(re.findall(r"^tps = ([0-9.]+)", report.stdout, flags=re.MULTILINE)[0]), None


def cases() -> dict[str, Case]:
    return {
        **{name: partial(query, sql) for name, sql in QUERIES.items()},
        "policy-oldest": partial(query, OLDEST, first="SET app.tenant = 3; SET ROLE marketplace_clerk"),
        "rare-after-common": rare_after_common,
        **{name: partial(lookup, source) for name, source in LOOKUPS.items()},
        **{name: partial(queue, *parts) for name, parts in QUEUES.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="*", help="how the names of the cases to run begin, if not all are wanted")
    parser.add_argument("--dsn", required=True, help="Ledgerline, as a superuser")
    parser.add_argument("--peer", required=True, help="PostgreSQL, as a superuser")
    args = parser.parse_intermixed_args()
    with ThreadPoolExecutor() as pool:
        list(pool.map(load, [args.dsn, args.peer]))
    print(f"{'':24}{'Ledgerline':>13}{'PostgreSQL':>13}{'ratio':>9}")
    ratios, different = {}, []
    for name, case in cases().items():
        if not name.startswith(tuple(args.prefixes or [""])):
            continue
        (ours, our_answer), (theirs, their_answer) = case(args.dsn), case(args.peer)
        ratios[name] = ours / theirs
        if our_answer != their_answer:
            different.append(name)
        print(f"{name:24}{ours:10.3f} ms{theirs:10.3f} ms{ratios[name]:9.2f}", flush=True)
    slow = [f"{name} {ratio:.1f}" for name, ratio in ratios.items() if ratio > 2]
    print("SELECT 1, which is no case: {:.3f} ms against {:.3f}".format(*(query("SELECT 1", dsn)[0] for dsn in [args.dsn, args.peer])))
    print(f"{len(ratios)} cases: median ratio {statistics.median(ratios.values()):.2f}, worst {max(ratios.values()):.2f}")
    print(f"over twice PostgreSQL's time: {', '.join(slow) or 'none'}")
    if different:
        sys.exit(f"The answers differ: {', '.join(different)}")


if __name__ == "__main__":
    main()
