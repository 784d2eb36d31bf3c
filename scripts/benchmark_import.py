#!/usr/bin/env python3
"""How many payments a second an import follows, and which side limits that.

PostgreSQL makes a backlog of Farepath's payments while the import's subscription is disabled. The backlog is read
once by pg_recvlogical, which shows the most that PostgreSQL's one sender gives, and then applied by Ledgerline.
PGBIN chooses the PostgreSQL.
"""

import argparse
import glob
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FAREPATH = Path(__file__).resolve().parent.parent / "workloads/farepath"
PROGRAMS = os.environ.get("PGBIN") or max(glob.glob("/usr/lib/postgresql/*/bin"))
PAYERS = 4
# Each payer has cities of its own, and a few drivers get most rides.
PAY = """DO $$ BEGIN FOR id IN {first}..{last} BY {payers} LOOP
    PERFORM pay_ride(id, 100000001 + floor(random() * {riders})::int, 1001 + floor(random() ^ 3 * {riders} / 10)::int, 1 + id % 48, 500);
    COMMIT;
END LOOP; END $$"""


def output(*command: object, user: str | None = None) -> str:
    return subprocess.run([str(word) for word in command], check=True, text=True, stdout=subprocess.PIPE, user=user, cwd="/").stdout.strip()


def sql(dsn: str, *words: object) -> str:
    return output("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", dsn, *words)


def thread_seconds(pid: int) -> dict[str, float]:
    """The CPU time so far of each of a process's threads."""
    return {task.name: int((task / "schedstat").read_text().split()[0]) / 1e9 for task in Path(f"/proc/{pid}/task").iterdir()}


def measure(args: argparse.Namespace, source: str, ledgerline: list[object], folder: Path) -> None:
    status = json.loads(output(args.binary, "status", "--json", "--dir", folder))
    target, writer = status["dsn"], next(node["pid"] for node in status["nodes"] if node["role"] == "writer")
    sql(source, "-v", f"riders={args.riders}", "-f", FAREPATH / "schema.sql", "-f", FAREPATH / "load.sql")
    output(*ledgerline)
    sql(target, "-c", "ALTER SUBSCRIPTION ledgerline_import DISABLE")
    publication = sql(source, "-c", "SELECT pubname FROM pg_publication, pg_create_logical_replication_slot('alone', 'pgoutput')")
    payers = [PAY.format(first=first + 1, last=args.payments, payers=PAYERS, riders=args.riders) for first in range(PAYERS)]
    with ThreadPoolExecutor(PAYERS) as pool:
        list(pool.map(lambda script: sql(source, "-c", script), payers))
    end = sql(source, "-c", "CHECKPOINT", "-c", "SELECT pg_current_wal_flush_lsn()")

    began = time.monotonic()
    output(f"{PROGRAMS}/pg_recvlogical", "-d", source, "--slot=alone", "--start", f"--endpos={end}", "--file=/dev/null", "--fsync-interval=0",
           "-o", "proto_version=1", "-o", f"publication_names={publication}")
    print(f"PostgreSQL's sender alone: {args.payments / (time.monotonic() - began):,.0f} payments/s", flush=True)

    before, began = thread_seconds(writer), time.monotonic()
    sql(target, "-c", "ALTER SUBSCRIPTION ledgerline_import ENABLE")
    while sql(target, "-c", f"SELECT remote_lsn >= '{end}' FROM pg_replication_origin_status") != "t":
        time.sleep(0.1)
    seconds = time.monotonic() - began
    used = [total - before.get(thread, 0) for thread, total in thread_seconds(writer).items()]
    sender = sum(thread_seconds(int(sql(source, "-c", "SELECT pid FROM pg_stat_replication"))).values())
    micros = 1e6 / args.payments
    print(f"Ledgerline applied {args.payments / seconds:,.0f} payments/s. CPU for each, in us: the sender {sender * micros:.1f}, "
          f"the writer {sum(used) * micros:.1f}, of that its busiest thread {max(used) * micros:.1f}", flush=True)
    print(output(*ledgerline, "--finish"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=lambda path: Path(path).resolve(), default="target/release/ledgerline")
    parser.add_argument("--port", type=int, default=9000, help="the first of 100 loopback ports")
    parser.add_argument("--riders", type=int, default=1_000_000)
    parser.add_argument("--payments", type=int, default=400_000)
    args = parser.parse_args()
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as ours, tempfile.TemporaryDirectory() as theirs:
        if user:
            shutil.chown(theirs, user)
        settings = f"-p {args.port + 99} -h 127.0.0.1 -k '' -F -c wal_level=logical -c shared_buffers=512MB -c synchronous_commit=off"
        output(f"{PROGRAMS}/initdb", "--auth=trust", "-U", "postgres", "-E", "UTF8", "--locale=C", "--no-sync", theirs, user=user)
        source = f"host=127.0.0.1 port={args.port + 99} user=postgres dbname=postgres"
        try:
            output(f"{PROGRAMS}/pg_ctl", "start", "-D", theirs, "-l", f"{theirs}/log", "-o", settings, user=user)
            output(args.binary, "up", "--detach", "--dir", ours, "--port", args.port, "--storage-nodes", 6, "--replicas", 0, "--journal-mb", 128)
            measure(args, source, [args.binary, "import", "--dir", ours, "--from", source], Path(ours))
        finally:
            output(args.binary, "down", "--dir", ours)
            output(f"{PROGRAMS}/pg_ctl", "stop", "-m", "immediate", "-D", theirs, user=user)


if __name__ == "__main__":
    main()
