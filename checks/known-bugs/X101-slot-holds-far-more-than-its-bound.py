"""Promised (docs/replication.md, What it costs): a slot that holds back more than max_slot_wal_keep_size is lost, and
safe_wal_size is what is left of that. Each block of the change log also stores its tables' descriptions, with every label of
their enums, and those bytes are not counted. With a bound of 4 MB, a slot whose consumer is away holds 10,000 one-row commits
to a table with an enum of 600 labels. The verdict is on what one storage node stores. The control has no slot."""
import hashlib
import time

from rig import Cluster, args, verdict

BOUND = 4
labels = [f"Region/{hashlib.md5(bytes(n)).hexdigest()[:8]}" for n in range(600)]
with Cluster(replicas=0) as cluster:
    s = cluster.session()
    s.must(f"create type zone as enum ({','.join(map(repr, labels))})")
    s.must("create table rider(id int primary key, zone zone); create publication p for all tables")
    s.must(f"alter database ledgerline set max_slot_wal_keep_size = '{BOUND}MB'")
    if not args.control:
        s.must("select pg_create_logical_replication_slot('away', 'pgoutput')")
    for n in range(10000):
        s.must(f"insert into rider values ({n}, '{labels[n % 600]}')")
    time.sleep(5)
    status, safe = (s.must("select wal_status, safe_wal_size from pg_replication_slots") or [("absent", None)])[0]
    stored = max(node["stored_bytes"] for node in cluster.nodes("storage")) >> 20
verdict(status != "lost" and stored > 16 * BOUND,
        f"each copy stores {stored} MB; the slot is {status}, and says that {safe} bytes of its {BOUND} MB are left")
