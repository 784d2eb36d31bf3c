"""Promised: "--way-back keeps every later change in a slot, and PostgreSQL can then follow" (docs/operate/migrate.md).

Happens: Ledgerline empties a table together with a partitioned one that references it, and PostgreSQL's subscriber refuses that.

Control: the referencing table is not partitioned.
"""
from rig import Cluster, args, until, verdict
from streams_rig import conninfo, must_import, source

with Cluster(replicas=0) as cluster, source() as postgres:
    rest = "" if args.control else "PARTITION BY LIST (id); CREATE TABLE entries_1 PARTITION OF entries DEFAULT"
    postgres.session().must(f"""CREATE TABLE batches (id int PRIMARY KEY); INSERT INTO batches VALUES (1);
        CREATE TABLE entries (id int PRIMARY KEY REFERENCES batches) {rest}""")
    must_import(cluster, postgres)
    must_import(cluster, postgres, "--finish", "--way-back")
    there = postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    cluster.session().must("TRUNCATE batches, entries")
    verdict(not until(lambda: there("TABLE batches") == [], 12), f"the source has the batches {there('TABLE batches')}")
