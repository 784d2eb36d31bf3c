"""Expected: a failed `--finish` and an `--abort` leave the source as it was.

Happens: the triggers are dropped only after the source has opened, so a client that is back at once keeps some with a report of three seconds.
No later call drops them. They run at every write, and a dump of one of their tables does not restore (W6604).

Control: the report takes no time.
"""
import contextlib
import threading
import time

import psycopg

from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source

TABLES = 100

with Cluster(replicas=0) as cluster, source() as postgres:
    tables = "".join(f"CREATE TABLE t{n} (id int PRIMARY KEY); " for n in range(TABLES))
    postgres.session().must(tables + "CREATE SEQUENCE s; CREATE ROLE app LOGIN; GRANT SELECT ON ALL TABLES IN SCHEMA public TO app")
    must_import(cluster, postgres)
    # It refuses its value within the pause.
    cluster.session().must("ALTER SEQUENCE s MINVALUE 2 START 2 RESTART")
    ended = threading.Event()

    def report() -> None:
        reads = "".join(f"TABLE t{n}; " for n in range(TABLES - 10, TABLES))
        while not ended.is_set():
            with contextlib.suppress(psycopg.Error), psycopg.connect(postgres.dsn, user="app") as link:
                link.execute(f"{reads}SELECT pg_sleep({0 if args.control else 3})")
            time.sleep(0.005)

    client = threading.Thread(target=report, daemon=True)
    client.start()
    code, said = run_import(cluster, postgres, "--finish")
    assert code and "takes writes again" in said, said
    ended.set()
    client.join()
    must_import(cluster, postgres, "--abort")
    [(left,)] = postgres.session().must("SELECT count(*) FROM pg_trigger")
verdict(left, f"after --abort the idle source has {left} triggers")
