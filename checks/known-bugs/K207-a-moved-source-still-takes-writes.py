"""Promised: `--finish` stops "the source's writes for good", and "Only `--return` opens a source that has moved"
(docs/operate/migrate.md). The same page says to make each later migration on both sides.

Happens, with an owner who is no superuser, and a client that was left behind and begins with `READ WRITE`, as some drivers do:
1. A table that a migration adds on both sides has no trigger, so the source commits a row that Ledgerline never gets.
2. If the source was read-only by default before the move, `GRANT CONNECT` to a reader opens all its tables.

Control: the client writes to the old table, and nobody is granted anything.
"""
from known_rig import Move, source_server
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster, source_server() as postgres:
    move = Move(cluster, postgres, managed=True)
    move.source().must("CREATE TABLE payments (id int PRIMARY KEY)")
    postgres.session().must("CREATE ROLE auditor LOGIN")
    move.must()
    postgres.session().must("ALTER DATABASE shop SET default_transaction_read_only = on")
    move.must("--finish")

    def write(sql: str) -> object:
        return move.source()(f"BEGIN READ WRITE; {sql}; COMMIT")

    assert write("INSERT INTO payments VALUES (1)") == "25006"
    migration = "CREATE TABLE refunds (id int PRIMARY KEY)"
    move.ledgerline().must(migration)
    write(migration)
    new = write(f"INSERT INTO {'payments' if args.control else 'refunds'} VALUES (2)")
    if not args.control:
        write("GRANT CONNECT ON DATABASE shop TO auditor")
    old = write("INSERT INTO payments VALUES (3)")
    ours = move.ledgerline()("TABLE payments UNION ALL TABLE refunds")
    verdict("ok" in (new, old), f"the moved source answers the first write with {new} and the second with {old}; Ledgerline has {ours}")
