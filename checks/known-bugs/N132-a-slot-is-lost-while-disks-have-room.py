"""docs/replication.md: the way back keeps every later change in a slot.

A slot's bound falls with the room that storage has, so it is lost while writes are still accepted. The control writes little.
"""
from rig import args, verdict
from storage_rig import SmallDisks, noise, own_mounts

own_mounts()
with SmallDisks(400, replicas=0, journal_mb=16) as cluster:
    sql = cluster.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY, body bytea); CREATE PUBLICATION way_back FOR ALL TABLES")
    sql.must("SELECT pg_create_logical_replication_slot('way_back', 'pgoutput')")
    for first in range(0, 10_000 if args.control else 600_000, 2000):
        answer = sql(f"INSERT INTO t SELECT g, {noise('g', 16)} FROM generate_series({first}, {first + 1999}) g")
        if (state := sql.must("SELECT wal_status FROM pg_replication_slots")[0][0]) == "lost" or answer != "ok":
            break
    verdict(state == "lost", f"after {first} rows the slot is {state}; disks of 400 MB hold {cluster.used_mb()}")
