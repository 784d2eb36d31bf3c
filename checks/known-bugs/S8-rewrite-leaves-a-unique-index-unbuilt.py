"""Promised: a failed concurrent build "is built anew only if the table is rewritten" (docs/sql-differences.md).
A unique build is cancelled while it waits for a writer. ALTER COLUMN … TYPE numeric then rewrites the table, but leaves the
index empty, and a duplicate is stored. PostgreSQL builds the index, and gives 23505."""
from rig import Answer, Cluster, Postgres, Server, args, verdict


def duplicate(server: Server) -> Answer:
    sql, writer = server.session(), server.session()
    sql.must("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 1), (2, 2)")
    if not args.control:
        writer.must("BEGIN; INSERT INTO t VALUES (3, 3)")
        sql.must("SET statement_timeout = 1000")
    assert sql("CREATE UNIQUE INDEX CONCURRENTLY u ON t (a)") in (["ok"] if args.control else ["57014", "08007"])
    writer.must("COMMIT")
    writer.must("ALTER TABLE t ALTER a TYPE numeric")
    return writer("INSERT INTO t VALUES (4, 1)")


with Cluster() as ours, Postgres() as reference:
    want, got = duplicate(reference), duplicate(ours)
verdict(got != want, f"a duplicate after the rewrite: PostgreSQL {want}, Ledgerline {got}")
