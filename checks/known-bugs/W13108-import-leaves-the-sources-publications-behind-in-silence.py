"""Promised (160, migrate.md): `import` names what it does not carry, each on a line that starts with `Not carried`.

The source publishes its outbox. No call carries or names the publication. A slot for its consumer is made on Ledgerline before the clients come, as it
must be. The consumer then fails for want of the publication, and once that is made again its stream lacks the payments since the move, with no error.

In the control the operator knows, and makes the publication before the move.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

PUBLISH = "CREATE PUBLICATION events FOR TABLE outbox"
READ = """SELECT count(*) FROM pg_logical_slot_peek_binary_changes('relay', NULL, NULL, 'proto_version', '1', 'publication_names', 'events')
    WHERE get_byte(data, 0) = ascii('I')"""

with Cluster(replicas=0) as cluster, server() as postgres:
    move = Move(cluster, postgres)
    move.source().must(f"CREATE TABLE outbox (id int PRIMARY KEY); {PUBLISH}")
    said = move.must("--check") + move.must()
    here = move.ledgerline()
    if args.control:
        here.must(PUBLISH)
    said += move.must("--finish")
    if "publication" in said:
        verdict(False, "a call named the publication")
    here.must("SELECT FROM pg_create_logical_replication_slot('relay', 'pgoutput')")
    here.must("INSERT INTO outbox SELECT generate_series(1, 10)")
    first = here(READ)
    here(PUBLISH)
    here.must("INSERT INTO outbox VALUES (11)")
    events = here.must(READ)[0][0]
    verdict(events != 11, f"no call named the publication. The consumer first got {first}, and then {events} of 11 events")
