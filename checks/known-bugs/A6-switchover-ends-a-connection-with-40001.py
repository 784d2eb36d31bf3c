"""docs/sql.md, Retrying: after 40001, "Run the transaction again, on the same connection". docs/sql-differences.md: a session that has
advisory locks when its node stops being the writer "ends with 57P01 at its next statement".

A session holds an advisory lock and has a transaction open during a switchover. Its next statement gets 40001, which says
nothing of the lost lock, and the connection on which it is told to retry has been closed. The control has no open transaction.
"""
import time

from rig import Cluster, args, verdict

with Cluster(threads=2) as c:
    session = c.session()
    session.must("CREATE TABLE t (id int); SELECT pg_advisory_lock(7)")
    args.control or session.must("BEGIN; SELECT count(*) FROM t")
    assert c.call("switchover").returncode == 0
    time.sleep(1)
    answer = session("SELECT count(*) FROM t")
    verdict(answer != "57P01", f"the next statement got {answer}, and the ROLLBACK after it: {session('ROLLBACK')}")
