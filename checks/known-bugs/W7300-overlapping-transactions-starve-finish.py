"""Promised: the pause ends the source's sessions, and its triggers refuse superusers' writes too (docs/replication.md).

Happens: a superuser's clients that ask for `READ WRITE` connect again, and their transactions take three seconds. `--finish` gives up its
place in the table's queue after each second, so it never has the lock. The source stays closed to all others for a minute, and nothing moves.

Control: the transactions take half a second.
"""
import contextlib
import random
import threading
import time

import psycopg

from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source

CLIENTS, PATIENCE = 8, 30
SECONDS = 0.5 if args.control else 3

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE charges (id bigserial PRIMARY KEY)")
    must_import(cluster, postgres)
    ended = threading.Event()

    def pay() -> None:
        while not ended.is_set():
            with contextlib.suppress(psycopg.Error), contextlib.closing(psycopg.connect(postgres.dsn, autocommit=True)) as link:
                while not ended.is_set():
                    work = f"SELECT pg_sleep({SECONDS * random.uniform(0.7, 1.3)})"
                    for sql in ["BEGIN READ WRITE", "INSERT INTO charges DEFAULT VALUES", work, "COMMIT"]:
                        link.execute(sql)
            time.sleep(0.01)

    for _ in range(CLIENTS):
        threading.Thread(target=pay, daemon=True).start()
    code, said = run_import(cluster, postgres, "--finish", seconds=PATIENCE)
    ended.set()
    with open(f"{postgres.dir}/log") as log:
        timeouts = log.read().count("due to lock timeout")
verdict(code != 0, f"after {timeouts} lock timeouts, --finish " + ("had not ended" if code is None else f"said: {said.split(' | ')[-1]}"))
