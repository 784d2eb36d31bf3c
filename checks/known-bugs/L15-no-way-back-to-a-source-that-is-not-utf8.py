"""Promised: "--way-back keeps every later change in a slot, and PostgreSQL can then follow" (docs/replication.md).

Happens: the source's database has the encoding LATIN1. --check, the import and --finish --way-back all succeed without a warning.
But PostgreSQL's subscriber connects with its database's encoding as client_encoding, which Ledgerline refuses. The operator learns
that there is no way back only after the move.

Control: the source's database is UTF8.
"""

import psycopg

from rig import Answer, Cluster, args, verdict
from streams_rig import conninfo, run_import, source, until

with Cluster() as cluster, source() as postgres:
    postgres.session().must(f"CREATE DATABASE farepath TEMPLATE template0 ENCODING '{'UTF8' if args.control else 'LATIN1'}'")
    postgres.session(dbname="farepath").must("CREATE TABLE riders (name text PRIMARY KEY); INSERT INTO riders VALUES ('Zoë')")
    for flags in ["--check"], [], ["--finish", "--way-back"]:
        code, said = run_import(cluster, postgres, *flags, dsn=f"{postgres.dsn} dbname=farepath")
        if code != 0:
            assert "LATIN1" in said or "encoding" in said, said
            verdict(False, f"refused in time: {said}")
    cluster.session().must("INSERT INTO riders VALUES ('José')")
    there, refusal = postgres.session(dbname="farepath"), None
    there.must("SET default_transaction_read_only = off")
    try:
        there.link.execute(
            f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)"
        )
    except psycopg.Error as error:
        refusal = " ".join(str(error).split("FATAL:")[-1].split())[:220]

    def names() -> Answer:
        return there("SELECT name FROM riders ORDER BY 1")

    verdict(not until(lambda: names() == [("José",), ("Zoë",)], 8), f"the source has {names()}; CREATE SUBSCRIPTION: {refusal or 'ok'}")
