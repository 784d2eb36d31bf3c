"""Promised (docs/sql.md): pg_dump works on replicas as in PostgreSQL, where its lock holds a TRUNCATE back.

Happens: a column's default draws on a sequence that it does not own. One transaction empties the table and restarts the sequence.
A replica's snapshot that has locked the table, as pg_dump's has, then reads the earlier rows and the restarted sequence. Control: OWNED BY.
"""
from rig import Cluster, args, until, verdict

with Cluster() as cluster:
    writer, [node] = cluster.session(), cluster.nodes("replica")
    writer.must("CREATE SEQUENCE ids; CREATE TABLE payouts (id bigint DEFAULT nextval('ids'), day int)")
    if args.control:
        writer.must("ALTER SEQUENCE ids OWNED BY payouts.id")
    writer.must("INSERT INTO payouts (day) SELECT generate_series(1, 100)")
    dump, watcher = cluster.session(node), cluster.session(node)
    assert until(lambda: watcher("SELECT count(*) FROM payouts") == [(100,)], 20)
    dump.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT FROM pg_class; LOCK payouts IN ACCESS SHARE MODE")
    writer.must("TRUNCATE payouts; ALTER SEQUENCE ids RESTART")
    assert until(lambda: watcher("SELECT count(*) FROM payouts") == [(0,)], 20)
    position, last = dump("SELECT last_value FROM ids"), dump("SELECT max(id) FROM payouts")
verdict((position, last) == ([(1,)], [(100,)]), f"the sequence is at {position}, and the ids go up to {last}")
