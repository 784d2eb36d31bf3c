"""Promised: an error in work that follows a COMMIT undoes only that work, as in PostgreSQL (docs/sql.md, Retrying).

A routine commits, and then assigns a slow expression. A cancel, long after the commit is visible, ends the connection with 08007.
The control runs the expression with PERFORM, and gets 57014.
"""
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, args, until, verdict

with Cluster() as cluster, ThreadPoolExecutor() as pool:
    sql, other = cluster.session(), cluster.session()
    sql.must("CREATE TABLE t (n int)")
    pid, how = sql.link.info.backend_pid, "PERFORM" if args.control else "v :="
    call = pool.submit(sql, f"DO $$ DECLARE v text; BEGIN INSERT INTO t VALUES (1); COMMIT; {how} pg_sleep(20); END $$")
    assert until(lambda: other.must("SELECT * FROM t"), 10)
    other.must(f"SELECT pg_cancel_backend({pid})")
    got = call.result(), sql("SELECT 1")
verdict(got != ("57014", [(1,)]), f"the call and the next query gave {got}")
