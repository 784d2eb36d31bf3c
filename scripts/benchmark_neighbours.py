"""The scenarios of scripts/benchmark.py in which one client does its worst beside open-loop payments.

The payments run alone for --seconds, and then for as long as the neighbour's work takes. Both p99s come
from that one run. --neighbour-percent scales the work down, for a trial. --stages adds a table of what
the payments waited for as the run went on. The payments age the ledger by themselves, so compare with
neighbour-idle, which only waits.
"""

import json
import os
import signal
import subprocess
import threading
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from math import ceil, floor
from pathlib import Path
from typing import Any

from benchmark_rig import STAGES, Ledgerline, Meter, process_counters

PAD_BYTES = 1500
LOAD_ROWS_AT_ONCE = 100_000
TABLES_AT_ONCE = 100
# Work that has not ended by then counts as failed.
LONGEST_WORK_SECONDS = 600
# The payments go on for this long after the work, since a commit's cost may come after its reply.
AFTERMATH_SECONDS = 2
QUERY_CANCELED = "57014"
# Each row of the table of stages covers this long.
PERIOD_SECONDS = 4

# The payments' figures for each second, from the report of `ledgerline bench`.
Timeline = list[dict[str, Any]]
# What each role used, as `Meter.stop` gives it.
Costs = dict[str, Counter[str]]


class Failed(Exception):
    """The neighbour's own work did not succeed."""


class Neighbour:
    """`prepare` and `finish` run while there are no payments. `work` and `finish` raise Failed."""

    def __init__(self, args: Namespace, target: Ledgerline) -> None:
        self.target, self.percent = target, args.neighbour_percent

    def scaled(self, amount: int) -> int:
        return max(1, amount * self.percent // 100)

    def psql(self, *options: str) -> list[str]:
        return ["psql", str(self.target.dsn), "-XAtq", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", *options]

    def run(self, command: Sequence[object], script: str = "") -> str:
        try:
            done = subprocess.run([str(word) for word in command], input=script, text=True, capture_output=True, timeout=LONGEST_WORK_SECONDS)
        except subprocess.TimeoutExpired:
            raise Failed(f"not done after {LONGEST_WORK_SECONDS} s") from None
        if done.returncode:
            raise Failed((done.stderr.strip() or f"exit code {done.returncode}").splitlines()[0][:160])
        return done.stdout.strip()

    def sql(self, *statements: str) -> str:
        """Runs each statement as a transaction of its own, and returns the rows."""
        return self.run(self.psql(), ";\n".join(["SET client_min_messages = warning", *statements]))

    def expect(self, query: str, wanted: int) -> None:
        if (found := self.sql(query)) != str(wanted):
            raise Failed(f"{query} gave {found}, not {wanted}")

    def fill(self, rows: int, pad_bytes: int) -> None:
        """Makes the table `neighbour`, with even keys."""
        inserts = (f"""INSERT INTO neighbour SELECT 2 * g, g * 7919 % 1000003, repeat('x', {pad_bytes})
                       FROM generate_series({first}::bigint, {min(rows, first + LOAD_ROWS_AT_ONCE - 1)}) g"""
                   for first in range(1, rows + 1, LOAD_ROWS_AT_ONCE))
        self.sql("DROP TABLE IF EXISTS neighbour", "CREATE TABLE neighbour (id bigint PRIMARY KEY, v bigint, pad text)", *inserts)
        self.rows = rows

    def prepare(self) -> None:
        pass

    def work(self) -> str:
        """Returns what it did, for the report."""
        raise NotImplementedError

    def finish(self) -> None:
        pass


class Idle(Neighbour):
    """The control, which does nothing for a minute."""

    def work(self) -> str:
        time.sleep(self.scaled(60))
        return "did nothing"


class LargeInsert(Neighbour):
    """One statement inserts 1 GB, each row between two that are there. Give it a far smaller --cache-mb."""

    def prepare(self) -> None:
        self.fill(self.scaled((1 << 30) // PAD_BYTES), PAD_BYTES)

    def work(self) -> str:
        self.sql(f"INSERT INTO neighbour SELECT 2 * g + 1, 0, repeat('z', {PAD_BYTES}) FROM generate_series(1, {self.rows}) g")
        return f"inserted {self.rows * PAD_BYTES >> 20} MB"

    def finish(self) -> None:
        self.expect("SELECT count(*) FROM neighbour", 2 * self.rows)


class LargeUpdate(Neighbour):
    """One statement changes an indexed column in each of four million rows."""

    def prepare(self) -> None:
        self.fill(self.scaled(4_000_000), 80)
        self.sql("CREATE INDEX ON neighbour (v)")

    def work(self) -> str:
        self.sql("UPDATE neighbour SET v = -1 - v")
        return f"updated {self.rows} rows"

    def finish(self) -> None:
        self.expect("SELECT count(*) FROM neighbour WHERE v < 0", self.rows)


class IndexBuild(Neighbour):
    def prepare(self) -> None:
        self.fill(self.scaled(10_000_000), 20)

    def work(self) -> str:
        self.sql("CREATE INDEX ON neighbour (v)")
        return f"indexed {self.rows} rows"


class DropSchema(Neighbour):
    def prepare(self) -> None:
        self.tables = self.scaled(3000)
        creates = [f"CREATE TABLE neighbours.t{number} (id serial PRIMARY KEY, name text UNIQUE)" for number in range(self.tables)]
        transactions = (";".join(["BEGIN", *creates[first:first + TABLES_AT_ONCE], "COMMIT"]) for first in range(0, self.tables, TABLES_AT_ONCE))
        self.sql("DROP SCHEMA IF EXISTS neighbours CASCADE", "CREATE SCHEMA neighbours", *transactions)

    def work(self) -> str:
        self.sql("DROP SCHEMA neighbours CASCADE")
        return f"dropped {self.tables} tables"

    def finish(self) -> None:
        self.expect("SELECT count(*) FROM pg_tables WHERE schemaname = 'neighbours'", 0)


class LongStatement(Neighbour):
    """Keeps `STATEMENT` running for a minute. It starts again if it ends sooner, and a timeout ends the last."""

    STATEMENT: str

    def work(self) -> str:
        deadline, statements = time.time() + self.scaled(60), 0
        while (left := deadline - time.time()) > 0:
            statements += 1
            try:
                self.sql(f"SET statement_timeout = {ceil(left * 1000)}", self.STATEMENT)
            except Failed as failure:
                if QUERY_CANCELED not in str(failure):
                    raise
        return f"ran {statements} such statements"


class Computing(LongStatement):
    # One call that takes quadratic time, so that there is no boundary between rows at which to yield.
    STATEMENT = "SELECT length(regexp_replace(repeat('a', 1000000), 'a.*b|a', 'x', 'g'))"


class Planning(LongStatement):
    # No statement is known that plans for a minute and is not refused. This one takes seconds.
    STATEMENT = "EXPLAIN SELECT 1 FROM accounts WHERE " + " AND ".join(f"balance <> {number}" for number in range(200_000))


class NeverReads(Neighbour):
    """Asks for far more than the sockets hold, from a table that the payments change, and reads nothing for a minute."""

    def work(self) -> str:
        query = "COPY (SELECT *, repeat('x', 10000) AS never_read FROM accounts) TO STDOUT"
        # psql stops reading its socket once the pipe is full.
        with subprocess.Popen(self.psql("-c", query), stdout=subprocess.PIPE) as client:
            try:
                time.sleep(self.scaled(60))
                self.expect("SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%never_read%'", 1)
            finally:
                client.kill()
        return "held its session"


class Temporaries(Neighbour):
    """A thousand sessions that each make, use and drop a temporary table and function about once a second."""

    SCRIPT = """CREATE TEMP TABLE scratch (id int PRIMARY KEY, note text);
                CREATE FUNCTION pg_temp.twice(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END';
                INSERT INTO scratch VALUES (pg_temp.twice(1), 'x');
                DROP FUNCTION pg_temp.twice(int);
                DROP TABLE scratch;
                \\set pause random(500, 1500)
                \\sleep :pause ms
             """

    def work(self) -> str:
        script, sessions = Path(self.target.folder, "temporaries.pgbench"), self.scaled(1000)
        script.write_text(self.SCRIPT)
        text = self.run(["pgbench", "-n", "-c", sessions, "-j", max(1, (os.cpu_count() or 1) // 8), "-T", self.scaled(60), "-f", script, self.target.dsn])
        return f"made {text.partition('actually processed: ')[2].split()[0]} of each in {sessions} sessions"


NEIGHBOURS: dict[str, type[Neighbour]] = {
    "neighbour-idle": Idle,
    "neighbour-insert": LargeInsert,
    "neighbour-update": LargeUpdate,
    "neighbour-index": IndexBuild,
    "neighbour-drop": DropSchema,
    "neighbour-compute": Computing,
    "neighbour-plan": Planning,
    "neighbour-never-reads": NeverReads,
    "neighbour-temporaries": Temporaries,
}


def p99_ms(seconds: Timeline) -> float:
    """Over these seconds of a timeline together."""
    waits: Counter[int] = Counter()
    for second in seconds:
        waits.update(dict(second.get("histogram", [])))
    beyond = sum(waits.values()) / 100
    for micros, count in sorted(waits.items(), reverse=True):
        beyond -= count
        if beyond < 0:
            return micros / 1000
    return float("inf")


def watch_work(neighbour: Neighbour, writer_pid: int) -> tuple[str, int]:
    """Does the work, and returns how it ended and the most memory that the writer had meanwhile."""
    began, peak_mb = time.time(), 0
    with ThreadPoolExecutor() as pool:
        work = pool.submit(neighbour.work)
        while not work.done():
            peak_mb = max(peak_mb, process_counters([writer_pid])["resident_mb"])
            time.sleep(0.1)
    try:
        return f"{work.result()} in {time.time() - began:.1f} s", peak_mb
    except Failed as failure:
        return f"FAILED after {time.time() - began:.1f} s: {failure}", peak_mb


def meter_periods(target: Ledgerline, start: float, is_over: threading.Event) -> list[Costs]:
    """Returns what the cluster used in each period from `start`, until the event `is_over`."""
    nodes = target.nodes()
    periods: list[Costs] = []
    time.sleep(max(0, start - time.time()))
    while not is_over.is_set():
        meter = Meter(target, nodes)
        is_over.wait(start + PERIOD_SECONDS * (len(periods) + 1) - time.time())
        periods.append(meter.stop())
    return periods


def describe_periods(periods: list[Costs], timeline: Timeline, work: range) -> str:
    """A row for each period, with a star if it overlaps the seconds of `work`."""
    lines = ["  second; p99 ms; the writer's misses/s, unpacks/s, log MB/s and cores; storage's MB/s written; cores stolen; "
             "the mean ms of " + ", ".join(STAGES)]
    for first, costs in zip(range(0, len(timeline), PERIOD_SECONDS), periods, strict=False):
        writer, storage = costs["writer"], costs["storage"]
        counts = writer + storage
        sums, totals = ([counts[f'commit_stage_seconds_{part}{{stage="{stage}"}}'] for stage in STAGES] for part in ("sum", "count"))
        means = " ".join(f"{1e3 * seconds / total if total else 0:4.1f}" for seconds, total in zip(sums, totals, strict=True))
        star = "*" if first < work.stop and work.start < first + PERIOD_SECONDS else " "
        lines.append(f"  {first:3}{star}{p99_ms(timeline[first:first + PERIOD_SECONDS]):6.0f} {writer['misses']:6.0f} {writer['unpacks']:6.0f} "
                     f"{writer['log_bytes'] / 1e6:3.0f} {writer['cpu']:4.1f} {storage['written'] / 1e6:4.0f} {costs['machine']['stolen']:4.1f} | {means}")
    return "\n".join(lines)


def run_neighbour(args: Namespace, target: Ledgerline, dsn: str, name: str) -> tuple[str, float, Costs]:
    scenario, _, rate = name.partition("@")
    neighbour = NEIGHBOURS[scenario](args, target)
    neighbour.prepare()
    target.settle(args.settle)
    epoch, writer_pid = target.status()["epoch"], target.writer()["pid"]

    # The payments have no end of their own. An interrupt ends them, with their report and their check.
    start = int(time.time()) + 4 + args.clients // 1000
    command = [args.bench_binary, "bench", "--dsn", dsn, "--quiet", "--json", "-", "--histograms", "--check", "payments",
               "--start-at", start, "--seconds", 86_400, "--rate", rate or args.rate, "--clients", args.clients]
    load = subprocess.Popen([str(word) for word in command], text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    is_over = threading.Event()
    periods = ThreadPoolExecutor().submit(meter_periods, target, start, is_over) if args.stages else None
    try:
        time.sleep(max(0, start + args.warmup - time.time()))
        meter = Meter(target, [])
        time.sleep(start + args.warmup + args.seconds + 0.05 - time.time())
        stolen_before, meter = meter.stop()["machine"]["stolen"], Meter(target, [])
        began = time.time()
        outcome, peak_mb = watch_work(neighbour, writer_pid)
        ended, stolen = time.time(), meter.stop()["machine"]["stolen"]
        time.sleep(AFTERMATH_SECONDS)
    finally:
        is_over.set()
        load.send_signal(signal.SIGINT)
    text, remarks = load.communicate()
    if load.returncode:
        raise SystemExit(f"the payments failed beside {name}, which {outcome}:\n{remarks[-2000:]}")
    if args.save:
        Path(args.save, f"{name}.json").write_text(text)
    try:
        neighbour.finish()
    except Failed as failure:
        outcome += "" if outcome.startswith("FAILED") else f", but FAILED its check: {failure}"
    neighbour.sql("DROP TABLE IF EXISTS neighbour")

    report = json.loads(text)
    timeline = [second["payments"] for second in report["timeline"]]
    first, last = floor(began - report["started_unix"]), ceil(ended - report["started_unix"])
    # A payment is counted in the second of its answer, so one more second has those that the work's end held up.
    before, during = timeline[args.warmup:first], timeline[first:last + 1]
    paid = sum(second["done"] for second in during) / len(during)
    stall_ms = max(second["longest_stall_ms"] for second in timeline[first:])
    if periods:
        print(describe_periods(periods.result(), timeline, range(first, last)))
    writer = "kept" if target.status()["epoch"] == epoch else "DEPOSED"
    return (f"p99 {p99_ms(before):.1f} before, {p99_ms(during):.1f} during ({p99_ms(during) / p99_ms(before):.1f} times) at {paid:.0f}/s; "
            f"cores stolen {stolen_before:.1f} before, {stolen:.1f} during; "
            f"longest stall {stall_ms:.0f} ms; writer {writer}, {peak_mb} MB; the neighbour {outcome}"), paid, {}
