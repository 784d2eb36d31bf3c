"""A snapshot that is taken just after a commit keeps all of that commit's rows in the writer's memory, and nothing is charged.

Promised (docs/operate/sizing.md, docs/reference/limits.md, promise 36): a database node needs `cache_mb` plus `client_memory_mb` and some
to spare, old snapshots cost 128 MB in all, and excess gets 53200. Instead 150 sessions that each commit a batch of 10 MB, one after the
other, and then stay in a REPEATABLE READ transaction that has read one empty table, take the writer to about 1.9 GB, with a cache of
32 MB, a budget of 256 MB and `ledgerline_client_memory_bytes` at 0. Only the number of sessions bounds it.
The allocator is told to give memory back at once, so this is not W9621. The control opens the same snapshots 0.1 s after the commits.
"""
import os
import time

from limits_rig import metric, resident_mb
from rig import Cluster, args, verdict

os.environ |= {"MIMALLOC_ALLOW_THP": "0", "MIMALLOC_PURGE_DELAY": "0"}
SESSIONS, CACHE_MB, BUDGET_MB = 150, 32, 256
# A megabyte for each connection, statistics, old pages, remembered commits, and 150 MB for the program.
ALLOWED_MB = CACHE_MB + BUDGET_MB + SESSIONS + 64 + 128 + 128 + 150
BATCH = "BEGIN; UPDATE batch SET v = (SELECT repeat(md5(random()::text), 40)); COMMIT;"
REPORT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM other;"

with Cluster(cache_mb=CACHE_MB, client_memory_mb=BUDGET_MB, journal_mb=64, no_tls=True) as cluster:
    writer = cluster.members("writer")[0]
    cluster.session().must("CREATE TABLE other (a int); CREATE TABLE batch (id int PRIMARY KEY, v text); INSERT INTO batch SELECT generate_series(1, 8000)")
    sessions, refusals = [], 0
    for _ in range(SESSIONS):
        sessions.append(session := cluster.session())
        if args.control:
            session.must(BATCH)
            time.sleep(0.1)
            session.must(REPORT)
        else:
            refusals += isinstance(session(BATCH + REPORT), str)
    time.sleep(2)
    held, charged = resident_mb(writer["pid"]), metric(writer, "ledgerline_client_memory_bytes")
verdict(held > ALLOWED_MB,
        f"the writer holds {held} MB where {ALLOWED_MB} are allowed; {charged / 1e6:.0f} MB are charged, and {refusals} statements were refused")
