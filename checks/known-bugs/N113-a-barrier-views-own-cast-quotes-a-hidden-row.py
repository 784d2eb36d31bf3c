"""docs/security.md: a `security_barrier` view hides rows from a hostile query.

A condition on one of the view's casts is tested before the view's own, and its error quotes a hidden row. The control has no condition.
"""
from rig import Cluster, args, verdict
from rights_rig import error_of

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("""CREATE TABLE t (tenant text, note text); INSERT INTO t VALUES ('guest', '1'), ('other', 'a secret'); CREATE ROLE guest;
        CREATE VIEW v WITH (security_barrier) AS SELECT note::int AS n FROM t WHERE tenant = (SELECT current_user::text);
        GRANT SELECT ON v TO guest; SET ROLE guest""")
    error = error_of(sql, "SELECT n FROM v" + " WHERE n = 1" * (not args.control))
verdict("a secret" in str(error), f"the error: {error}")
