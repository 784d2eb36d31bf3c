"""Promised (docs/replication.md): opening the source "moves each sequence that you have not set past the new values in the columns that draw from it".

A partitioned table was seeded with the keys 1 to 12, which left its sequence unused. On Ledgerline it is emptied, and gets nine rows from the sequence.
Back on the source the sequence has not passed them, so it gives their keys again. The control has all rows in one partition.
"""
from rig import Cluster, args, until, verdict
from streams_rig import conninfo, must_import, source, start_import

REGION = "0" if args.control else "n % 3"
with Cluster(replicas=0) as cluster, source() as postgres:
    pg = postgres.session()
    pg.must("CREATE TABLE t (id serial, region int, PRIMARY KEY (id, region)) PARTITION BY LIST (region)")
    for region in range(3):
        pg.must(f"CREATE TABLE t{region} PARTITION OF t FOR VALUES IN ({region})")
    pg.must(f"INSERT INTO t SELECT n, {REGION} FROM generate_series(1, 12) n")
    pg.link.close()
    must_import(cluster, postgres)
    said = start_import(cluster, postgres, "--finish", "--way-back").communicate(timeout=100)[0]

    def printed(start: str) -> str:
        return said[said.index(start) :].splitlines()[0]

    pg = postgres.session()
    pg.must("SET default_transaction_read_only = off")
    pg.must(printed("CREATE SUBSCRIPTION").replace("…", conninfo(cluster.dsn)))
    cluster.session().must(f"DELETE FROM t; INSERT INTO t (region) SELECT {REGION} FROM generate_series(1, 9) n")
    assert until(lambda: pg("SELECT count(*), max(id) FROM t") == [(9, 9)], 30)
    pg.must(printed("BEGIN"))
    [(drawn,)] = postgres.session().must("SELECT nextval('t_id_seq')")
verdict(drawn <= 9, f"with the keys 1 to 9 from Ledgerline, the source's next key is {drawn}")
