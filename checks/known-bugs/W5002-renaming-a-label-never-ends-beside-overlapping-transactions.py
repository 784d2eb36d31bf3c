"""docs/sql-differences.md: RENAME VALUE and a change to a stored row type wait "only for older transactions on the table".

Four clients run transactions of 2 s that overlap. RENAME VALUE and ADD ATTRIBUTE then wait for ever newer ones, and never end. In PostgreSQL
they end at once. The control's transactions take 0.2 s.
"""
import threading
import time

from ledger_rig import SMALL
from rig import Cluster, args, verdict

SECONDS = 0.2 if args.control else 2
with Cluster(**SMALL) as cluster:
    admin, done = cluster.session(), threading.Event()
    admin.must("CREATE TYPE status AS ENUM ('new'); CREATE TYPE place AS (city text); CREATE TABLE payments (state status, origin place)")

    def pay() -> None:
        client = cluster.session()
        while not done.is_set():
            client(f"BEGIN; INSERT INTO payments DEFAULT VALUES; SELECT pg_sleep({SECONDS}); COMMIT")

    for _ in range(4):
        threading.Thread(target=pay, daemon=True).start()
        time.sleep(SECONDS / 4)
    admin.must("SET statement_timeout = '20s'")
    got = [admin("ALTER TYPE status RENAME VALUE 'new' TO 'open'"), admin("ALTER TYPE place ADD ATTRIBUTE street text")]
    done.set()
verdict(got != ["ok", "ok"], f"with 20 s each, RENAME VALUE and ADD ATTRIBUTE gave {got}")
