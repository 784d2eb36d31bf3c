"""docs/promises.md: after a failover an unacknowledged transaction is wholly absent, and a fault
costs only time.

A DROP DATABASE waits for storage on a writer that is cut off, while a client is logging in to that
database. A failover takes the DROP back. From then on every error in that database, even a
division by zero, ends its session on the former writer. The control has no such login.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from recovery_rig import Networked, until
from rig import Session, args, verdict

with Networked() as c, ThreadPoolExecutor() as pool:
    admin, other = c.session("db-1"), c.session("db-1")
    admin.must("CREATE DATABASE shop")
    user = Session(c.dsns["db-1"], dbname="shop")
    user.must("CREATE TABLE t (id int PRIMARY KEY)")
    drop = pool.submit(admin, "DROP DATABASE shop")  # waits for the user to leave
    time.sleep(0.5)
    if not args.control:
        pool.submit(Session, c.dsns["db-1"], dbname="shop")
        assert until(lambda: c.session("db-1")("SELECT 1 FROM pg_locks WHERE NOT granted"), 3)
    c.cut(["db-1"], c.names("storage"))
    user.link.close()
    assert until(lambda: c.writer() == "db-2", 30), "no failover"
    c.mend()
    assert drop.result(30) != "ok", "the DROP was confirmed"
    assert until(lambda: c.status().get("health") == "healthy", 60), "not healthy"
    session = Session(c.dsns["db-1"], dbname="shop")
    session.must("SELECT * FROM t")
    answers = [session("SELECT 1 / 0"), session("SELECT 1")]
    verdict(answers[1] != [(1,)], f"DROP got {drop.result()}; later two statements got {answers}")
