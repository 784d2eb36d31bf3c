"""Promised (migrate.md): after `import --return` Ledgerline's database refuses writes, but "Its roles and databases can still be changed".

Renaming a role, giving the database another owner and revoking CONNECT on it all get 25006 there.

The control runs them just before the return.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

CHANGES = ["ALTER ROLE clerk NOLOGIN", "ALTER ROLE clerk RENAME TO former", "ALTER DATABASE shop OWNER TO ledgerline",
           "REVOKE CONNECT ON DATABASE shop FROM PUBLIC"]

with Cluster(replicas=0) as cluster, server() as postgres:
    move = Move(cluster, postgres)
    move.source().must("CREATE ROLE clerk LOGIN; CREATE TABLE payments (id int PRIMARY KEY)")
    move.must()
    move.finish_with_way_back()
    if not args.control:
        move.must("--return")
    here = move.ledgerline()
    refused = {sql: answer for sql in CHANGES if (answer := here(sql)) != "ok"}
verdict(refused, f"refused: {refused}")
