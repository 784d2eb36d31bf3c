"""Promised: no role gains a right (promise 207), and `--return` opens the source as it was (docs/operate/migrate.md).

Happens, through a login that may create no event trigger: the owner of an append-only ledger has revoked its own UPDATE, DELETE
and TRUNCATE by default. `--finish` revokes INSERT too, and `--return` grants all four: for good, and on each table made meanwhile.

Control: `--abort` in place of `--finish` and `--return`. Release 0.3.0 passes.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

DEFAULTS = "SELECT defaclacl::text FROM pg_default_acl"
with Cluster(replicas=0) as cluster, server() as postgres:
    move = Move(cluster, postgres, managed=True)
    move.source().must("ALTER DEFAULT PRIVILEGES REVOKE UPDATE, DELETE, TRUNCATE ON TABLES FROM master")
    before = move.source().must(DEFAULTS)
    move.must()
    move.must("--abort" if args.control else "--finish")
    move.source().must("BEGIN READ WRITE; CREATE TABLE entries (id int PRIMARY KEY); COMMIT")
    if not args.control:
        move.must("--return", "--accept-loss")
    after, answer = move.source().must(DEFAULTS), move.source()("DELETE FROM entries")
    verdict(after != before or answer == "ok", f"the default privileges were {before}, and are {after}; DELETE gives {answer}")
