"""Promised (docs/runbook.md): `idle_in_transaction_session_timeout` ends a forgotten transaction whose locks hold others up.

A client freezes before its Sync, with a row locked. It is ended only if another waits just as its timer fires, so payments with a
`lock_timeout` keep failing, and CREATE INDEX CONCURRENTLY does not finish. The control's client freezes within a block.
"""
import time

from rig import Cluster, Session, args, verdict


def freeze(table: str) -> Session:
    frozen = cluster.session()
    frozen.must(f"CREATE TABLE {table} AS SELECT 1 AS cents; SET idle_in_transaction_session_timeout = '2s'")
    if args.control:
        frozen.must("BEGIN")
    link = frozen.link.pgconn
    link.enter_pipeline_mode()
    link.send_query_params(f"UPDATE {table} SET cents = 2".encode(), [])
    link.send_flush_request()
    link.flush()
    link.get_result()
    return frozen


with Cluster(replicas=0, groups=2) as cluster:
    payer, builder = cluster.session(options="-c lock_timeout=500"), cluster.session(options="-c statement_timeout=9000")
    first, began, paid = freeze("pay"), time.monotonic(), []
    for moment in (2.7, 4.7, 6.7, 8.7):
        time.sleep(max(0, began + moment - time.monotonic()))
        paid.append(payer("UPDATE pay SET cents = 3"))
    second = freeze("fee")
    built = builder("CREATE INDEX CONCURRENTLY ON fee (cents)")
verdict(paid[-1] != "ok" or built != "ok", f"payments after the timeout: {paid}, the index: {built}")
