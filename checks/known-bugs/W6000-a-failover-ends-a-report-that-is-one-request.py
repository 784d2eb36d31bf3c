"""checks/PROMISES.md 90: a snapshot on a replica "outlives failovers".

Each replica runs a REPEATABLE READ report as one call of a routine, and the writer is paused. The routine's next query gets 57P03.
The control sends the same queries one by one.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from ledger_rig import SMALL
from rig import Answer, Cluster, Session, args, verdict

STEPS, STEP = 60, "sum(amount), pg_sleep(0.1) FROM payments"


def report(session: Session) -> Answer:
    session.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM payments")
    for sql in [f"SELECT {STEP}"] * STEPS if args.control else ["CALL report()"]:
        if isinstance(answer := session(sql), str) and answer != "ok":
            return answer
    return session("COMMIT")


with Cluster(replicas=2, **SMALL) as cluster, ThreadPoolExecutor() as pool:
    cluster.session().must(f"""CREATE TABLE payments AS SELECT 1 AS amount;
        CREATE PROCEDURE report() LANGUAGE plpgsql AS 'BEGIN FOR i IN 1..{STEPS} LOOP PERFORM {STEP}; END LOOP; END'""")
    writer = cluster.nodes("writer")[0]
    reports = pool.map(report, [cluster.session(node) for node in cluster.nodes("replica")])
    time.sleep(1)
    cluster.signal(writer, signal.SIGSTOP)
    answers = list(reports)
    cluster.signal(writer)
    verdict(answers != ["ok", "ok"], f"the reports ended with {answers}")
