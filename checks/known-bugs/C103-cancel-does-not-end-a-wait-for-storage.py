"""Promised: "A cancel or a timeout while a reply waits for storage ends the connection" (docs/sql-differences.md).

Three of six storage nodes pause for 8 s. A statement that is still running while it waits for them is canceled after 0.4 s.
It uses the cancel up, and its client then hears nothing until storage is back.
The control cancels statements that have run to their end, whose connections end within a second.
"""
import signal
import threading
import time

from clients_rig import Wire
from rig import Cluster, args, verdict

statements = ["SELECT * FROM charge", "SELECT pg_xact_status('1')", "BEGIN; INSERT INTO charge VALUES (0); COMMIT; SHOW ledgerline.lsn"]
if args.control:
    statements = ["SELECT count(*) FROM charge", "SELECT pg_current_xact_id()", "BEGIN; INSERT INTO charge VALUES (0); COMMIT"]
with Cluster() as cluster:
    cluster.session().must("CREATE TABLE charge (n int PRIMARY KEY); INSERT INTO charge SELECT generate_series(1, 100000); SELECT pg_current_xact_id()")
    payer, clients = Wire(cluster.dsn), {sql: Wire(cluster.dsn) for sql in statements}
    ends: dict[str, tuple[float, str]] = {}

    def cancel(sql: str) -> None:
        began = time.monotonic()
        threading.Timer(0.4, clients[sql].link.cancel).start()
        last = clients[sql](sql)[-2]
        ends[sql] = (round(time.monotonic() - began, 1), last)

    paused = cluster.nodes("storage")[:3]
    for node in paused:
        cluster.signal(node, signal.SIGSTOP)
    try:
        payer("INSERT INTO charge VALUES (-1) RETURNING pg_current_xact_id()", seconds=0.3)
        threads = [threading.Thread(target=cancel, args=(sql,)) for sql in statements]
        for thread in threads:
            thread.start()
        time.sleep(8)
    finally:
        for node in paused:
            cluster.signal(node, signal.SIGCONT)
    for thread in threads:
        thread.join()
verdict(any(seconds > 4 for seconds, _ in ends.values()), f"seconds until the answer: {ends}")
