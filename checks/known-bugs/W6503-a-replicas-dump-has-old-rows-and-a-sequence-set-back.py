"""Promised: pg_dump works on replicas as in PostgreSQL, and replicas show only whole transactions (docs/sql.md, docs/promises.md).

Happens: a TRUNCATE and a `setval` commit on the writer while pg_dump reads a replica's schema. The dump has the rows from
before them and the sequence from after, so the restored table gives new rows the ids of old ones. In PostgreSQL, pg_dump's lock holds it back.

Control: no `setval`.
"""
import signal
import subprocess

from rig import Cluster, args, until, verdict
from streams_rig import conninfo

with Cluster() as cluster:
    writer, [node] = cluster.session(), cluster.nodes("replica")
    writer.must("CREATE DATABASE restored")
    writer.must("".join(f"CREATE FUNCTION other_{n}() RETURNS int RETURN 1;" for n in range(500)))
    writer.must("""CREATE TABLE payouts (id bigserial, day int, PRIMARY KEY (id, day));
        INSERT INTO payouts (day) SELECT 1 FROM generate_series(1, 100)""")
    replica = cluster.session(node)
    assert until(lambda: replica("SELECT count(*) FROM payouts") == [(100,)], 20)
    dump = subprocess.Popen(["pg_dump", node["dsn"]], stdout=subprocess.PIPE, text=True)
    # By its functions it has locked the tables, and has yet to read the sequences. The pause stands in for a large schema.
    assert until(lambda: replica.must("SELECT 1 FROM pg_stat_activity WHERE application_name = 'pg_dump' AND query ~ 'dumpFunc'"), 20, 0)
    dump.send_signal(signal.SIGSTOP)
    try:
        writer.must("TRUNCATE payouts" + ("" if args.control else "; SELECT setval('payouts_id_seq', 1, false)"))
        until(lambda: replica("SELECT count(*) FROM payouts") == [(0,)], 5)
    finally:
        dump.send_signal(signal.SIGCONT)
    script = dump.communicate()[0]
    if dump.returncode:
        verdict(False, "pg_dump failed")
    load = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", conninfo(cluster.dsn, dbname="restored")]
    subprocess.run(load, input=script, text=True, capture_output=True, check=True)
    restored = cluster.session(dbname="restored")
    [(last,)] = restored.must("SELECT max(id) FROM payouts")
    [(drawn,)] = restored.must("INSERT INTO payouts (day) VALUES (2) RETURNING id")
verdict(drawn <= last, f"the restored table has the ids up to {last}, and its next row got {drawn}")
