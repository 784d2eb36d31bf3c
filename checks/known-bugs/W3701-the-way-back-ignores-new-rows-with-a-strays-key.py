"""Promised (docs/replication.md): opening the source "moves each sequence that you have not set past the new values in the columns that draw from it".

Happens: a table was seeded with the keys 1 to 5, which left its sequence unused. On Ledgerline it is emptied, and gets three rows from the sequence.
Back on the source the sequence has not passed them, and the next insert fails with 23505.

Control: the seeds have the keys 101 to 105.
"""
from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, source, start_import, until

with Cluster(replicas=0) as cluster, source() as postgres:
    first = 101 if args.control else 1
    postgres.session().must(f"CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t SELECT generate_series({first}, {first + 4})")
    must_import(cluster, postgres)
    said = start_import(cluster, postgres, "--finish", "--way-back").communicate(timeout=100)[0]

    def printed(start: str) -> str:
        return said[said.index(start) :].splitlines()[0]

    pg, sql = postgres.session(), cluster.session()
    pg.must("SET default_transaction_read_only = off")
    pg.must(printed("CREATE SUBSCRIPTION").replace("…", conninfo(cluster.dsn)))
    sql.must("DELETE FROM t; INSERT INTO t VALUES (DEFAULT), (DEFAULT), (DEFAULT)")
    assert until(lambda: pg("SELECT id FROM t ORDER BY id") == [(1,), (2,), (3,)])
    pg.must(printed("BEGIN"))
    answer = postgres.session()("INSERT INTO t VALUES (DEFAULT) RETURNING id")
verdict(isinstance(answer, str), f"with the keys 1 to 3 from Ledgerline, the source's next insert gives {answer}")
