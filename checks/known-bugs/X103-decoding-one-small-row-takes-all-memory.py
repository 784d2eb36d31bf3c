"""Promised (docs/sql-limits.md): a node has one budget for its clients, 53200 fails only the statement that asked, and
timeouts take effect within milliseconds. test_decoding writes a whole row as text with no bound, charge or checkpoint.
An ordinary role stores one row of a few kB, whose nested records are 25 MB each as text. Whoever then reads the slot takes the
writer's memory, and does so again on its successor. This script kills each writer once it has grown by 1.5 GB. The control reads
the same row with SELECT, which fails with 53200."""
from functools import partial

from rig import Cluster, args, verdict
from stress_rig import watched

COLUMNS, value = 300, "'\"'"
with Cluster(client_memory_mb=256) as cluster:
    s = cluster.session()
    s.must("create role tenant; create schema authorization tenant")
    s.must("select pg_create_logical_replication_slot('feed', 'test_decoding')")
    s.must("set role tenant")
    for level in range(23):
        s.must(f"create type t{level} as (a {f't{level - 1}' if level else 'text'})")
        value = f"row({value})::t{level}"
    s.must(f"create table wide(id int primary key, {','.join(f'c{n} t22' for n in range(COLUMNS))})")
    stored = s(f"insert into wide select 1, {','.join('x' * COLUMNS)} from (select {value} x offset 0) s")
    read = "select * from tenant.wide" if args.control else "select count(*) from pg_logical_slot_get_changes('feed', null, null)"
    tries = []
    for _ in range(2):
        assert cluster.writable_within(30)
        consumer = cluster.session()
        consumer.must("set statement_timeout = '3s'")
        tries.append(watched(cluster, partial(consumer, read), most_mb=1500))
verdict(any(it.killed for it in tries),
        f"insert: {stored}; with a budget of 256 MB and a timeout of 3 s: " + "; then ".join(it.text for it in tries))
