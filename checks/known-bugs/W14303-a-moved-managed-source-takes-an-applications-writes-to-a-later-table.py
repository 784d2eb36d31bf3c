"""Promised: `--finish` stops "the source's writes for good", and the owner's clients "can still connect and read, and the triggers
refuse their writes" (docs/operate/migrate.md). What is left of K207 is said to need `--way-back`.

Happens, without `--way-back`, through a login that may create no event trigger: only the owner's default right is taken. The
application's role, which is the owner's member and has default privileges of its own, commits a row that Ledgerline never gets.

Control: the application has no default privileges.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster, server() as postgres:
    move = Move(cluster, postgres, managed=True)
    postgres.session().must("CREATE ROLE app LOGIN IN ROLE master")
    if not args.control:
        move.source().must("ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app")
    move.must()
    move.must("--finish")
    migration = "CREATE TABLE refunds (id int PRIMARY KEY)"
    move.ledgerline().must(migration)
    move.source().must(f"BEGIN READ WRITE; {migration}; COMMIT")
    answer = move.source(user="app")("BEGIN READ WRITE; INSERT INTO refunds VALUES (1); COMMIT")
    verdict(answer == "ok", f"the moved source answers a write to the new table with {answer}")
