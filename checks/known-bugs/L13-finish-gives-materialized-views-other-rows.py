"""Promised: "--finish compares every row ... and stops if any differs" (docs/replication.md). Nothing is said of materialized views.

Happens: --finish neither copies nor compares them. It runs their queries again, before the pause. So a view that was filled at
the month's end gets today's sums, and a view that the source refreshes after that, before it is closed, goes back to older rows.
--finish says that both sides are the same, and that Ledgerline has every commit. This shows the first case.

Control: the source refreshes the view just before --finish.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, source, start_import

with Cluster() as cluster, source() as postgres:
    there = postgres.session()
    there.must("""CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
        CREATE MATERIALIZED VIEW month_end AS TABLE accounts; UPDATE accounts SET balance = 7""")
    must_import(cluster, postgres)
    if args.control:
        there.must("REFRESH MATERIALIZED VIEW month_end")
    finish = start_import(cluster, postgres, "--finish")
    said = finish.communicate(timeout=100)[0]
    ours, theirs = cluster.session()("TABLE month_end"), postgres.session()("TABLE month_end")
    verdict(finish.returncode == 0 and ours != theirs and "month_end" not in said,
            f"the source's view has {theirs}, Ledgerline's {ours}; --finish gave {finish.returncode}: {said.splitlines()[0]}")
