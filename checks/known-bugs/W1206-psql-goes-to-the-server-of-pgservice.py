"""Promised (docs/cli.md): `ledgerline psql` is "a SQL prompt on the writer", and (docs/security.md) a tool that takes the password from
the secrets folder requires TLS and the cluster's certificate. The operator's shell has PGSERVICE set for the old PostgreSQL server.
A service outranks the variables by which the command steers psql, so its statement runs on that server, without TLS, and succeeds.
The control has no PGSERVICE."""

import os
import subprocess
from pathlib import Path

from rig import Cluster, Postgres, args, verdict

with Cluster(replicas=0) as cluster, Postgres() as postgres:
    here, there = cluster.session(), postgres.session()
    for side in here, there:
        side.must("CREATE TABLE payments AS SELECT 1 AS id")
    services = Path(cluster.dir, "pg_service.conf")
    services.write_text(f"[old]\nhost=127.0.0.1\nport={postgres.port}\nuser=postgres\ndbname=postgres\nsslmode=prefer\n")
    shell = {} if args.control else {"PGSERVICE": "old", "PGSERVICEFILE": str(services)}
    done = subprocess.run([args.binary, "psql", "--dir", cluster.dir, "--", "-c", "DELETE FROM payments"], env=os.environ | shell, capture_output=True)
    left_here, left_there = (side.must("SELECT count(*) FROM payments")[0][0] for side in (here, there))
verdict(left_there == 0, f"psql exits with {done.returncode}; rows left in Ledgerline: {left_here}, and in the other server: {left_there}")
