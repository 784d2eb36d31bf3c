"""CREATE INDEX, REINDEX and DETACH PARTITION with CONCURRENTLY ignore lock_timeout.

Promised (docs/sql.md): timeouts; checks/PROMISES.md, 24 and 36. In PostgreSQL each fails with 55P03 after lock_timeout.
What happens: behind one open writer each waits without end, here until statement_timeout. The control leaves out CONCURRENTLY.
"""
from rig import Answer, Cluster, Postgres, Server, args, verdict

WORD = "" if args.control else "CONCURRENTLY"
STATEMENTS = [f"CREATE INDEX {WORD} ON t (v)", f"REINDEX INDEX {WORD} t_v", f"ALTER TABLE p DETACH PARTITION p1 {WORD}"]


def play(server: Server) -> list[Answer]:
    writer, migration = server.session(), server.session()
    writer.must("""CREATE TABLE t (id int PRIMARY KEY, v int); CREATE INDEX t_v ON t (v); CREATE TABLE p (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
        CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10); CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (10) TO (20)""")
    writer.must("BEGIN; INSERT INTO p VALUES (11, 1); INSERT INTO t VALUES (1, 1)")
    migration.must("SET lock_timeout = '1s'; SET statement_timeout = '6s'")
    return [migration(statement) for statement in STATEMENTS]


with Postgres() as postgres:
    expected = play(postgres)
with Cluster() as cluster:
    got = play(cluster)
verdict("57014" in got, f"with lock_timeout 1 s and statement_timeout 6 s: {got}; PostgreSQL: {expected}")
