"""Promised: "The opening moves each sequence forward, past the new values in the columns that draw from it", unless a value lay beyond it
at the move or "lies beyond where you have set that since" (docs/replication.md).

Happens: a superuser's client that was left on the closed source draws an id first, as Hibernate does, and its insert is refused. The draw passes
for an operator's setting. Ledgerline's ids have a gap from a failed batch, so they pass for reserved ones, and PostgreSQL gives them out again.

Control: no client is left on the source.
"""
import re

from rig import Cluster, args, verdict
from streams_rig import conninfo, must_import, source, start_import, until

CHARGE = "INSERT INTO charges (cents) SELECT generate_series(1, {})"

with Cluster(replicas=0) as cluster, source() as postgres:
    postgres.session().must("CREATE TABLE charges (id bigserial PRIMARY KEY, cents int CHECK (cents < 300)); " + CHARGE.format(5))
    must_import(cluster, postgres)
    printed = re.search("To undo that: (.*)", start_import(cluster, postgres, "--finish", "--way-back").communicate()[0])
    assert printed
    here, there = cluster.session(), postgres.session()
    there.must("SET default_transaction_read_only = off")
    there.must(f"CREATE SUBSCRIPTION way_back CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION way_back WITH (create_slot = false, copy_data = false)")
    if not args.control:
        client = postgres.session()
        [(drawn,)] = client.must("BEGIN READ WRITE; SELECT nextval('charges_id_seq')")
        assert client(f"INSERT INTO charges VALUES ({drawn}, 1)") == "25006"
        client.must("ROLLBACK")
    assert here(CHARGE.format(300)) == "23514"
    here.must(CHARGE.format(100))
    assert until(lambda: there.must("SELECT count(*) FROM charges") == [(105,)], 30)
    there.must(printed[1])
    [(highest, place)] = there.must("SELECT max(id), pg_sequence_last_value('charges_id_seq') FROM charges")
    client = postgres.session()
    refused = sum(client(CHARGE.format(1)) == "23505" for _ in range(500))
verdict(refused, f"ids up to {highest} were in use, the sequence stood at {place}, and {refused} of the next 500 charges got 23505")
