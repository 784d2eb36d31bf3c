"""docs/operate/verify.md: `verify` checks that every constraint is true.

It leaves out checks that are not immutable, so it passes a table whose dump would not restore. In the control the function is immutable.
"""
from rig import Cluster, args, verdict

LIMIT = f"CREATE OR REPLACE FUNCTION most() RETURNS int {'IMMUTABLE' if args.control else 'STABLE'} LANGUAGE sql AS"

with Cluster(replicas=0) as cluster:
    cluster.session().must(f"{LIMIT} 'SELECT 100'; CREATE TABLE t (n int CHECK (n < most())); INSERT INTO t VALUES (50); {LIMIT} 'SELECT 10'")
    done = cluster.tool("verify")
verdict(done.returncode == 0, done.stdout.strip())
