"""Promised (docs/sql.md): an answer that PostgreSQL's manual allows, or `0A000`.

A routine waits for a row in a `FOR`, in a `FETCH`, or in a statement whose error it catches. Meanwhile the label `paid` passes to another value.
It then assigns 'paid', and stores `authorized`. PostgreSQL stores `paid`. The control waits in a plain statement.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, Postgres, Server, args, verdict

LOCK = "SELECT * FROM jobs FOR UPDATE"
BODIES = [f"{LOCK} INTO job; s := 'paid';"] if args.control else [
    f"FOR job IN {LOCK} LOOP s := 'paid'; END LOOP;",
    f"OPEN queue FOR {LOCK}; FETCH queue INTO job; s := 'paid';",
    "BEGIN INSERT INTO jobs VALUES (1); EXCEPTION WHEN unique_violation THEN s := 'paid'; END;",
]


def stored(server: Server, body: str) -> str:
    migration, worker = server.session(), server.session()
    migration.must("CREATE TYPE status AS ENUM ('paid'); CREATE TABLE payments (s status); CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
    migration.must("BEGIN; DELETE FROM jobs; INSERT INTO jobs VALUES (1)" if "INSERT" in body else "BEGIN; UPDATE jobs SET id = 1")
    with ThreadPoolExecutor() as pool:
        work = pool.submit(worker, f"DO $$ DECLARE s status; job record; queue refcursor; BEGIN {body} INSERT INTO payments VALUES (s); END $$")
        time.sleep(1)
        migration.must("ALTER TYPE status RENAME VALUE 'paid' TO 'authorized'; ALTER TYPE status ADD VALUE 'paid'; COMMIT")
        outcome = work.result()
    label = migration.must("SELECT s::text FROM payments")[0][0] if outcome == "ok" else outcome
    migration.must("DROP TABLE payments, jobs; DROP TYPE status")
    return str(label)


with Cluster(replicas=0, groups=1) as cluster, Postgres() as postgres:
    ours, theirs = ([stored(server, body) for body in BODIES] for server in (cluster, postgres))
assert set(theirs) == {"paid"}, theirs
verdict("authorized" in ours, f"Ledgerline stored {ours}, and PostgreSQL {theirs}")
