"""Promised (135, 186, gateway.md): a cancel reaches the node that has the session, and cancels work as they do directly.

The writer stalls for 0.2 s, as a lost packet also makes a link do. Meanwhile a client sends an update that will wait for a lock, and then cancels it.
The gateway confirms the cancel. The node reads both at once, and hands the cancel to the session first, which is idle and ignores it.
The update goes on waiting, and commits when the lock is free. A direct client that does the same is cancelled.

The control has no stall.
"""
import collections
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_rig import addresses
from rig import Cluster, Session, args, verdict

ROUNDS = 8

with Cluster(gateway=True, replicas=0) as cluster, ThreadPoolExecutor() as pool:
    holder, writer = cluster.session(), cluster.members("writer")
    holder.must("CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0)")
    answers: dict[str, collections.Counter[str]] = {"direct": collections.Counter(), "gateway": collections.Counter()}
    for way, dsn in [("direct", cluster.dsn), ("gateway", addresses(cluster)[0])] * ROUNDS:
        session = Session(dsn)
        holder.must("BEGIN; SELECT FROM accounts FOR UPDATE")
        if not args.control:
            cluster.signal(signal.SIGSTOP, writer)
            threading.Timer(0.2, cluster.signal, [signal.SIGCONT, writer]).start()
        update = pool.submit(session, "UPDATE accounts SET balance = balance + 1")
        time.sleep(0.08)
        session.link.cancel_safe()
        time.sleep(1.5)
        holder.must("COMMIT")
        answers[way][str(update.result())] += 1
verdict(answers["gateway"]["ok"], f"the cancelled updates' answers: { {way: dict(counts) for way, counts in answers.items()} }")
