"""PostgreSQL lets one transaction add a field to a type, and then correct an indexed function that returns it.

Here the index is built again at once, with the old body, so the first step is refused. In the control there is no index.
"""
from rig import Cluster, args, verdict

FUNCTION = "CREATE OR REPLACE FUNCTION priced(n numeric) RETURNS amount IMMUTABLE LANGUAGE sql AS"

with Cluster(replicas=0) as cluster:
    session = cluster.session()
    session.must(f"CREATE TYPE amount AS (value numeric, tax int); {FUNCTION} 'SELECT n, 0'; CREATE TABLE t AS SELECT 1.0 AS n")
    if not args.control:
        session.must("CREATE INDEX ON t (((priced(n)).value))")
    answer = session(f"ALTER TYPE amount ADD ATTRIBUTE tip int; {FUNCTION} 'SELECT n, 0, 0'")
verdict(answer != "ok", f"the migration gave {answer}")
