"""Promised: timeouts work as in PostgreSQL, where each statement has its own (docs/sql.md).

A routine commits, and ends within 100 ms after its timeout, so it succeeds. Its client, in pipeline mode, reads that and pauses.
The timeout that was put off is raised meanwhile, and fails the next statement at once. The control does not pause.
"""
import time

from clients_rig import Flush, Run, Sync, Wire
from rig import Cluster, args, verdict

with Cluster() as cluster:
    cluster.session().must("CREATE TABLE t (n int)")
    wire = Wire(cluster.dsn)
    wire("SET statement_timeout = 500")
    call = wire(Run("DO $$ BEGIN INSERT INTO t VALUES (1); COMMIT; PERFORM pg_sleep(0.51); END $$") + Flush, until="C", seconds=3)
    if not args.control:
        time.sleep(0.3)
    after = wire(Run("INSERT INTO t VALUES (2)") + Sync)
verdict("C DO" in call and "E 57014" in after, f"the call gave {call}, and the next statement {after}")
