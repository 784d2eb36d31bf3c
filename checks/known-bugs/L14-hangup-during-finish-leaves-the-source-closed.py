"""Promised: if `import --finish` "fails or is interrupted, it opens the source again" (docs/replication.md).

Happens: the operator's terminal or ssh session ends during the pause, so the command gets SIGHUP. It dies at once. The source stays
read-only with CONNECTION LIMIT 0, and Ledgerline's sequences have not been set. `--abort` then succeeds, and leaves it closed too.

Control: SIGINT in place of SIGHUP.
"""
import signal

import psycopg

from rig import Cluster, args, verdict
from streams_rig import must_import, outcome, run_import, source, start_import

signal.signal(signal.SIGHUP, signal.SIG_DFL)
with Cluster() as cluster, source() as postgres:
    postgres.session().must("CREATE ROLE app LOGIN; CREATE TABLE charges (id serial PRIMARY KEY); ALTER TABLE charges OWNER TO app")
    must_import(cluster, postgres)
    # This only makes the pause long enough to be hit.
    holder = cluster.session()
    holder.must("BEGIN; ALTER SEQUENCE charges_id_seq RESTART")
    finish, watcher = start_import(cluster, postgres, "--finish"), postgres.session(dbname="template1")
    while finish.poll() is None and not watcher("SELECT 1 FROM pg_database WHERE datconnlimit = 0"):
        pass
    finish.send_signal(signal.SIGINT if args.control else signal.SIGHUP)
    code, said = outcome(finish, 90)
    holder("ROLLBACK")
    assert code != 0, "the pause was missed"
    aborted, _ = run_import(cluster, postgres, "--abort")
    try:
        answer = postgres.session(user="app")("INSERT INTO charges DEFAULT VALUES")
    except psycopg.OperationalError as error:
        answer = str(error).split("FATAL:")[-1].strip()
    verdict(answer != "ok", f"--finish ended with {code}, --abort with {aborted}; the source's client gets: {answer}")
