"""Promised (docs/sql.md): a statement gives PostgreSQL's answer, or 0A000. 0.2.0 builds a unique index on an immutable function that
makes JSON of an xid8. The upgrade changes that JSON from a number to a string, so the index misses the row and admits a duplicate. The
control builds it under the release being tested. It needs $LEDGERLINE_0_2_0.
"""

import os

from rig import Cluster, args, verdict

tested, args.binary = args.binary, args.binary if args.control else os.environ["LEDGERLINE_0_2_0"]
with Cluster() as cluster:
    cluster.session().must("""
        CREATE FUNCTION j(xid8) RETURNS jsonb IMMUTABLE LANGUAGE sql RETURN to_jsonb($1);
        CREATE TABLE t (id int PRIMARY KEY, x xid8); CREATE UNIQUE INDEX ON t (j(x)); INSERT INTO t VALUES (1, '5')""")
    cluster.call("down")
    args.binary = tested
    assert cluster.call("up", "--detach").returncode == 0
    sql = cluster.session()
    found, duplicate = sql("SELECT id FROM t WHERE j(x) = j('5')"), sql("INSERT INTO t VALUES (2, '5')")
verdict((found, duplicate) != ([(1,)], "23505"), f"the search: {found}; a duplicate: {duplicate}")
