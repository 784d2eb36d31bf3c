"""docs/sql.md: READ COMMITTED is as in PostgreSQL, whose applications do not retry at that level.

A stable function gets 40001 if the table that it reads was rewritten after its statement began. The control rewrites nothing.
"""
from features_rig import compare
from ledger_rig import Background
from rig import Server, args, until


def read_after_a_rewrite(server: Server) -> object:
    owner = server.session()
    owner.must("""CREATE TABLE t AS SELECT 1 AS n; SELECT pg_advisory_lock(1);
        CREATE FUNCTION total() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock(1); RETURN (SELECT sum(n) FROM t); END'""")
    read = Background(server.session(), "SELECT total()", 0)
    assert until(lambda: owner.must("SELECT 1 FROM pg_locks WHERE NOT granted"), 30)
    if not args.control:
        owner.must("VACUUM FULL t")
    owner.must("SELECT pg_advisory_unlock(1)")
    return read.wait()


compare(read_after_a_rewrite)
