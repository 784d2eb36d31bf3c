"""Promised: "--way-back keeps every later change in a slot, and PostgreSQL can then follow" (docs/replication.md).

Happens: a table without a key has a json column, and REPLICA IDENTITY FULL, as --check advises. The move succeeds with no warning.
PostgreSQL cannot compare such rows, so the first update of that table on Ledgerline stops the way back, for all tables.

Control: the column is jsonb.
"""
from rig import Cluster, args, verdict
from streams_rig import conninfo, run_import, source, until

with Cluster() as cluster, source() as postgres:
    postgres.session().must(f"""CREATE TABLE webhooks (body {'jsonb' if args.control else 'json'}, tries int); INSERT INTO webhooks VALUES ('{{}}', 1);
        ALTER TABLE webhooks REPLICA IDENTITY FULL; CREATE TABLE charges (id int PRIMARY KEY)""")
    for flags in ["--check"], [], ["--finish", "--way-back"]:
        code, said = run_import(cluster, postgres, *flags)
        if code != 0:
            assert "webhooks" in said, said
            verdict(False, f"refused in time: {said}")
    here, there = cluster.session(), postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    here.must("UPDATE webhooks SET tries = 2")
    here.must("INSERT INTO charges VALUES (1)")
    followed = until(lambda: there("TABLE charges"), 12)
    with open(f"{postgres.dir}/log") as log:
        errors = {line.split("ERROR:")[1].strip() for line in log if "ERROR:" in line}
    verdict(not followed, f"the source has {len(followed)} of 1 later charges; its errors: {errors or None}")
