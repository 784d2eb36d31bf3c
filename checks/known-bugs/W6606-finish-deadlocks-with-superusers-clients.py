"""Promised: the pause ends the source's sessions, and its triggers refuse superusers' writes too (docs/replication.md).

Happens: a superuser's clients that ask for `READ WRITE` connect again, and write tables in another order than the triggers are made in.
They deadlock with `--finish` time and again, so the pause takes seconds, or a minute after which nothing has moved.

Control: they write the tables in the order in which those were made.
"""
import contextlib
import threading
import time

import psycopg

from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source

CLIENTS = 32
TABLES = ["accounts", "entries"]
WRITES = [f"INSERT INTO {table} DEFAULT VALUES" for table in (TABLES if args.control else TABLES[::-1])]

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must(";".join(f"CREATE TABLE {table} (id serial PRIMARY KEY)" for table in TABLES))
    must_import(cluster, postgres)
    ended = threading.Event()

    def pay() -> None:
        while not ended.is_set():
            with contextlib.suppress(psycopg.Error), contextlib.closing(psycopg.connect(postgres.dsn, autocommit=True)) as link:
                while not ended.is_set():
                    for sql in ["BEGIN READ WRITE", *WRITES, "COMMIT"]:
                        link.execute(sql)
                        time.sleep(0.01)

    for _ in range(CLIENTS):
        threading.Thread(target=pay, daemon=True).start()
    code, said = run_import(cluster, postgres, "--finish")
    ended.set()
    with open(f"{postgres.dir}/log") as log:
        deadlocks = log.read().count("deadlock detected")
verdict(code != 0 or deadlocks, f"after {deadlocks} deadlocks, --finish said: {said.split(' | ')[-1]}")
