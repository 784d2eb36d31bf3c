"""A dropped table's "room comes back about a minute after the last older snapshot ends", if it is "a sixty-fourth of the volume
on nearly full disks" (docs/runbook.md, DiskFull).

The disks are so full that an INSERT of 5 MB gets 53100. A table that is a fifth of the volume is dropped while a replica holds a
snapshot. The snapshot ends. Most of the room does not come back, and an INSERT of 8 MB is refused.
The control ends the snapshot before the DROP. The case takes a little over two minutes.
"""
import time

from rig import Answer, args, verdict
from storage_rig import SmallDisks, metric, noise, own_mounts, within

own_mounts()
with SmallDisks(200, groups=4, journal_mb=8) as cluster:
    sql, report = cluster.session(), cluster.session(cluster.nodes("replica")[0])
    sql.must("create table old (id int primary key, pad bytea); create table t (like old including all)")

    def insert(table: str, first: int, rows: int = 10_000) -> Answer:
        return sql(f"insert into {table} select g, {noise('g', 16)} from generate_series({first}, {first + rows - 1}) g")

    for first in range(0, 50_000, 10_000):
        assert insert("old", first) == "ok"
    first = 0
    for _ in range(3):
        while (answer := insert("t", first)) == "ok":
            first += 10_000
        time.sleep(3)
    assert answer == "53100", answer
    nodes = cluster.nodes("storage")

    def live_mb() -> list[int]:
        return [int(metric(node, "storage_live_bytes")) >> 20 for node in nodes]

    before = live_mb()
    table_mb = before[0] * 50_000 // (first + 50_000)
    report.must("begin isolation level repeatable read; select count(*) from t where id < 10")
    if args.control:
        report.must("commit")
    sql.must("drop table old")
    if not args.control:
        time.sleep(42)
        report.must("commit")
    ended = time.monotonic()
    is_back = within(80, lambda: max(live_mb()) < min(before) - table_mb * 3 // 4)
    time.sleep(6 if is_back else 0)
    after, answer = live_mb(), insert("t", first, 16_000)
    verdict(
        not is_back or answer != "ok",
        f"{time.monotonic() - ended:.0f} s after the snapshot ended, with {table_mb} MB dropped, the copies hold {after} MB "
        f"(before: {before}), and an INSERT of 8 MB got {answer}",
    )
