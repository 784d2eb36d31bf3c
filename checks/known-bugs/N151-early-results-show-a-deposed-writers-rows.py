"""docs/promises.md: a read shows every commit that was acknowledged before it began.

With `ledgerline.early_results`, a writer that is cut off shows its old rows inside a transaction, for a moment after its successor has
committed. It races, and so tries several failovers. The control leaves the setting off.
"""
import threading
import time

from recovery_rig import Networked
from rig import Session, args, until, verdict


def read(session: Session, seen: list[tuple[float, int]]) -> None:
    session.must(f"SET ledgerline.early_results = {not args.control}; SET statement_timeout = '5s'")
    session.must("BEGIN; INSERT INTO notes VALUES (1)")
    while (began := time.monotonic()) and isinstance(rows := session("SELECT version FROM t WHERE id = 1"), list):
        seen.append((began, rows[0][0]))


def stale_reads(cluster: Networked) -> int:
    assert until(lambda: cluster.status().get("health") == "healthy", 60)
    old, new = sorted(cluster.names("db"), key=lambda name: name != cluster.writer())
    seen: list[tuple[float, int]] = []
    successor, reader = cluster.session(new), threading.Thread(target=read, args=(cluster.session(old), seen), daemon=True)
    reader.start()
    assert until(lambda: seen, 10)
    cluster.cut([old], [name for name in cluster.names() if name != old])
    assert until(lambda: successor("UPDATE t SET version = version + 1") == "ok", 30, 0.002)
    acknowledged, version = time.monotonic(), successor.must("SELECT version FROM t")[0][0]
    reader.join(2)
    cluster.mend()
    return sum(began > acknowledged and shown < version for began, shown in list(seen))


with Networked() as cluster:
    cluster.session().must("CREATE TABLE t (id int PRIMARY KEY, version int); INSERT INTO t VALUES (1, 0); CREATE TABLE notes (n int)")
    counts = [stale_reads(cluster) for _ in range(6)]
verdict(any(counts), f"stale reads at each failover: {counts}")
