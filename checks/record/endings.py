"""A request that got an error other than 08007 must not commit, however its transaction ends.

Tries ten endings under one kind of trouble. $TROUBLE is switchover, term, stall, cancel or terminate."""

import itertools
import os
import random
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).resolve().parent.parent / "known-bugs"))
from rig import Cluster, Session, verdict

TROUBLE = os.environ.get("TROUBLE", "switchover")
WRITE = "INSERT INTO t SELECT ID, generate_series(1, ROWS)"
ENDINGS = {
    "call": ["CALL p(ID, ROWS)"],
    "do": [f"DO $$ BEGIN {WRITE}; COMMIT; END $$"],
    "alone": [WRITE],
    "returning": [WRITE + " RETURNING repeat('x', 99)"],
    "script": [f"BEGIN; {WRITE}; COMMIT"],
    "commit": ["BEGIN", WRITE, "COMMIT"],
    "chain": ["BEGIN", WRITE, "COMMIT AND CHAIN"],
    "chain-locked": ["BEGIN", "SELECT pg_advisory_lock_shared(1)", WRITE, "COMMIT AND CHAIN"],
    "listening": ["BEGIN", "LISTEN a", "NOTIFY a", WRITE, "COMMIT"],
    "held": ["BEGIN", "CLOSE ALL", "DECLARE h CURSOR WITH HOLD FOR SELECT 1", WRITE, "COMMIT"],
}
ids = itertools.count()
errors: dict[int | None, tuple[str, str, str, str | None]] = {}  # by request: its ending, protocol, size and SQLSTATE


def client(c: Cluster, name: str, end: float) -> None:
    n: int | None
    link = None
    while time.monotonic() < end:
        n, rows, extended = next(ids), random.choice([1, 1, 1, 700]), random.random() < 0.5 and name != "script"
        try:
            link = link or c.session(application_name="victim").link
            for sql in ENDINGS[name]:
                link.execute(sql.replace("ID", str(n)).replace("ROWS", str(rows)), binary=extended)
            n = None
            link.execute("ROLLBACK")
        except psycopg.Error as error:
            errors[n] = name, "extended" if extended else "simple", f"{rows} rows", error.sqlstate
            if link:
                link.close()
            link = None
        time.sleep(0.004)


def make_trouble(c: Cluster, other: Session) -> None:
    time.sleep({"cancel": 0.001, "terminate": 0.03}.get(TROUBLE, 0.25))
    if TROUBLE == "switchover":
        c.tool("switchover")
    elif TROUBLE == "term":
        writer = c.members("writer")[0]
        c.signal(signal.SIGTERM, [writer])
        while c.tool("start", writer["name"]).returncode or not c.writable_within(20):
            time.sleep(0.1)
    elif TROUBLE == "stall":
        stores = c.members("storage")[:3]
        c.signal(signal.SIGSTOP, stores)
        time.sleep(2.5)
        c.signal(signal.SIGCONT, stores)
    else:
        other(f"SELECT pg_{TROUBLE}_backend(pid) FROM pg_stat_activity WHERE application_name = 'victim' AND state = 'active'")


with Cluster(threads=2, spill_bytes=30000, no_tls=True) as c:
    other = c.session()
    other.must("CREATE TABLE t (id int, n int, PRIMARY KEY (id, n))")
    other.must(f"CREATE PROCEDURE p(i int, r int) LANGUAGE plpgsql AS $$ BEGIN {WRITE.replace('ID', 'i').replace('ROWS', 'r')}; COMMIT; END $$")
    rounds, end = 0, time.monotonic() + 25
    threads = [threading.Thread(target=client, args=[c, name, end]) for name in ENDINGS]
    for thread in threads:
        thread.start()
    while time.monotonic() < end:
        rounds += 1
        make_trouble(c, other)
    for thread in threads:
        thread.join()
    assert c.writable_within(20)
    wrong = Counter(errors[n] for (n,) in c.session().must("SELECT id FROM t WHERE n = 1") if n in errors and errors[n][3] not in (None, "08007"))
    verdict(wrong, f"{TROUBLE} {rounds} times, {next(ids)} requests, {len(errors)} errors; committed in spite of theirs: {dict(wrong)}")
