"""One INSERT of 25 MB deposes a writer whose link is slow.

Promised (docs/promises.md): "One client's statement neither stops the others nor deposes the writer. It can slow them."
What happens: the writer's link carries 30 Mbit/s and loses no connection. The commit's log is queued ahead of the heartbeats, so
storage nodes stop hearing the writer, a replica takes over, every session is ended, and the insert fails.
It shows in about two runs of three. The control inserts the same rows in 250 statements over the same link. It needs root.
"""
import threading
import time

from recovery_rig import Networked, Payer, until
from rig import Answer, args, verdict

with Networked(journal_mb=64) as cluster:
    payer, session = Payer(cluster), cluster.session()
    session.must("CREATE TABLE wide (id bigserial PRIMARY KEY, x text)")
    insert = "INSERT INTO wide (x) SELECT (SELECT string_agg(md5(random()::text || i || j), '') FROM generate_series(1, 16) j) FROM generate_series(1, {}) i"
    before = cluster.status()["epoch"]
    assert until(lambda: payer.acknowledged, 20)
    cluster.throttle("db-1", 30)
    sizes = [200] * 250 if args.control else [50000]
    answers: set[Answer] = set()
    loader = threading.Thread(target=lambda: answers.update(session(insert.format(size)) for size in sizes), daemon=True)
    loader.start()
    loader.join(60)
    cluster.throttle("db-1", None)
    loader.join(20)
    time.sleep(1)
    after, errors = cluster.status()["epoch"], payer.errors[:3]
verdict(after != before, f"the insert gave {answers}; epoch {before} -> {after}; another client's errors: {errors}")
