"""Promised (docs/monitoring.md): "the values that errors quote are left out too. A `RAISE` is logged by its place, not its words." This is what
the fix of W1200 left.

Happens: a subscriber's check raises an error that quotes the row, with a code that asks for a retry. It passes for a passing fault, so its words
are in the log and in the events of `status`, which the console shows. The control raises it with the default code.
"""

from rig import Cluster, args, verdict
from streams_rig import conninfo, last_error, source, until

CARD = "4111-1111-1111-1111"

with Cluster(replicas=0) as cluster, source() as postgres:
    here = cluster.session()
    postgres.session().must(f"CREATE TABLE cards (number text); INSERT INTO cards VALUES ('{CARD}'); CREATE PUBLICATION p FOR ALL TABLES")
    here.must(f"""
        CREATE FUNCTION is_free(text) RETURNS bool LANGUAGE plpgsql
            AS $$ BEGIN RAISE 'card % is busy', $1 USING ERRCODE = '{"P0001" if args.control else "40001"}'; END $$;
        CREATE TABLE cards (number text CHECK (is_free(number)))""")
    here.must(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo(postgres.dsn)}' PUBLICATION p")
    assert until(lambda: last_error(here))
    in_status = until(lambda: CARD in str(cluster.status()), 5)
    in_log = CARD in cluster.log(cluster.nodes("writer")[0])
verdict(in_status or in_log, f"the card number is in the events: {in_status}; in the log: {in_log}")
