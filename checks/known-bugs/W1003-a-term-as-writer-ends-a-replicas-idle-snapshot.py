"""checks/PROMISES.md 90: a snapshot "On a replica … outlives failovers".

A read-only report holds a snapshot on a replica of last resort, and sends nothing. The writer is
killed and comes back, so the replica takes over and then hands back by itself. The report's next
statement fails with 40001. In the control another replica takes over, and the report goes on.
"""

from recovery_rig import Networked, until
from rig import args, verdict

with Networked(databases=3 if args.control else 2, last_resort=["db-2"]) as c:
    c.session().must("CREATE TABLE t AS SELECT generate_series(1, 100) AS n")
    report = c.session("db-2")
    before = report.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT sum(n) FROM t")
    c.kill("db-1")
    assert until(lambda: c.writer() == ("db-3" if args.control else "db-2"), 30), "no failover"
    c.start("db-1")
    assert until(lambda: c.writer() in ("db-1", "db-3"), 60), "no hand-over"
    assert until(lambda: c.status()["health"] == "healthy", 60), "not healthy"
    after = report("SELECT sum(n) FROM t")
    verdict(after != before, f"the report read {before}, and after the failover got {after}")
