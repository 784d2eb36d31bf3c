"""While commits are stalled but reads go on, no read may show a commit that is not durable. Tries every kind of write with every kind of read."""

import signal
import sys
import threading
import time
from pathlib import Path
from typing import NamedTuple

sys.path.append(str(Path(__file__).resolve().parent.parent / "known-bugs"))
from rig import Answer, Cluster, Session, verdict

WRITES = {
    "update": "UPDATE T SET v = 9999 WHERE id = 500",
    "insert": "INSERT INTO T VALUES (501, 9999, 1, '{9999}', 'x')",
    "delete": "DELETE FROM T WHERE id = 500",
    "increment": "UPDATE T SET c = c + 5 WHERE id = 500",
    "rekey": "UPDATE T SET id = 9001 WHERE id = 500",
    "range-delete": "DELETE FROM T WHERE id BETWEEN 100 AND 900",
    "delete-all": "DELETE FROM T",
    "spilled": "UPDATE T SET v = v + 1, pad = 'y'",
    "upsert": "INSERT INTO T VALUES (500, 1, 1, '{1}', '') ON CONFLICT (id) DO UPDATE SET v = 9999, tags = '{9999}'",
    "merge": "MERGE INTO T USING (SELECT 500 k) s ON id = k WHEN MATCHED THEN UPDATE SET v = 9999",
    "twice": "UPDATE T SET v = 9999 WHERE id = 500; UPDATE T SET pad = pad WHERE id = 500",
    "replace": "DELETE FROM T WHERE id = 500; INSERT INTO T VALUES (500, 9999, 7, '{9999}', 'x'); UPDATE T SET pad = 'z' WHERE id = 500",
    "increment-then-update": "UPDATE T SET c = c + 5 WHERE id = 500; UPDATE T SET pad = 'z' WHERE id = 500",
    "append": "INSERT INTO T SELECT g, 9999, 1, '{9999}', 'x' FROM generate_series(5000, 5600) g",
    "savepoint": "BEGIN; UPDATE T SET v = 9999 WHERE id = 500; SAVEPOINT s; UPDATE T SET c = 3 WHERE id = 500; "
    "ROLLBACK TO s; UPDATE T SET pad = 'z' WHERE id = 500; COMMIT",
}
READS = [
    "SELECT v FROM T WHERE id = 500",
    "SELECT c FROM T WHERE id = 500",
    "SELECT g FROM T WHERE id = 500",
    "SELECT 1 FROM T WHERE id = 500 AND v = 500",
    "SELECT id FROM T WHERE id IN (500, 501, 9001)",
    "SELECT x::text FROM T x WHERE id = 500",
    "SELECT count(*), sum(v), sum(c) FROM T",
    "SET min_parallel_table_scan_size = 0; SELECT count(*), sum(v), sum(c) FROM T",
    "SELECT max(id), max(v) FROM T",
    "SELECT c FROM T WHERE v = 500",
    "SELECT count(*) FROM T WHERE tags @> '{9999}'",
    "SELECT c, v FROM T WHERE tags @> '{500}'",
    "SELECT sum(v + c) FROM unnest(ARRAY[500, 501]) k JOIN T ON id = k",
    "BEGIN; DECLARE k CURSOR FOR SELECT v, c FROM T WHERE id >= 500 ORDER BY id; FETCH 2 FROM k",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT (SELECT v + c) FROM T WHERE id = 500",
]


class Case(NamedTuple):
    name: str
    session: Session
    write: str
    reads: list[tuple[Session, str, Answer]]  # each with its answer from before the write


def on(table: str, sql: str) -> str:
    return (sql + " ").replace(" T ", f" {table} ")


def first_answer(session: Session, sql: str) -> tuple[Session, str, Answer]:
    answer = session(sql)
    session("ROLLBACK")
    return session, sql, answer


with Cluster(storage_nodes=12, groups=16, replicas=0, threads=2, spill_bytes=60000, journal_mb=8, storage_cache_mb=16, no_tls=True) as c:
    s, cases = c.session(), []
    for i, (name, write) in enumerate(WRITES.items()):
        for t in f"t{i}", f"p{i}":
            s.must(
                f"CREATE TABLE {t} (id int PRIMARY KEY, v int, c int, tags int[], pad text, g int GENERATED ALWAYS AS (v * 2) STORED)"
                + f" PARTITION BY RANGE (id); CREATE TABLE {t}a PARTITION OF {t} FOR VALUES FROM (0) TO (800); CREATE TABLE {t}b PARTITION OF {t} DEFAULT"
                * (t[0] == "p")
            )
            s.must(
                f"ALTER TABLE {t}{'a' * (t[0] == 'p')} ALTER c SET (commutative = true); ALTER TABLE {t} ALTER c SET (commutative = true); "
                f"CREATE INDEX ON {t} (v); CREATE INDEX ON {t} USING gin (tags);"
                f"INSERT INTO {t} SELECT g, g, 0, ARRAY[g], repeat('x', 100) FROM generate_series(2, 1600, 2) g"
            )
            cases.append(Case(name, c.session(), on(t, write), [first_answer(c.session(), on(t, read)) for read in READS]))
    s.must("CREATE TABLE wide (id int PRIMARY KEY, n int, pad text); INSERT INTO wide SELECT g, 0, repeat('x', 1500) FROM generate_series(1, 8000) g")
    c.signal(signal.SIGSTOP, ["meta", "store-a1", "store-a2", "store-b1", "store-c1"])
    answers: dict[str, Answer] = {}

    def ask(key: str, session: Session, sql: str) -> None:
        threading.Thread(target=lambda: answers.__setitem__(key, session(sql)), daemon=True).start()

    ask("wide", s, "UPDATE wide SET n = 1 WHERE id % 400 = 0")
    time.sleep(0.3)
    for case in cases:
        ask(case.write, case.session, case.write)
    time.sleep(1)
    for case in cases:
        for session, read, _ in case.reads:
            ask(read, session, read)
    time.sleep(1.5)
    got = dict(answers)
    assert "wide" not in got and not any(got.get(write) == "ok" for _, _, write, _ in cases), "commits did not stall"
    leaks = [
        (name, read, before, got[read]) for name, _, _, reads in cases for _, read, before in reads if isinstance(got.get(read), list) and got[read] != before
    ]
    for leak in leaks:
        print(*leak)
    verdict(
        leaks, f"{len(cases) * len(READS)} reads, {sum(isinstance(a, list) for a in got.values())} answered, {len(leaks)} showed a commit that was not durable"
    )
