"""Promised (the fix of W3302): the changes that a loop still holds in variables come again if its routine fails.

A loop stores and commits its batch when it is full, and then starts the next batch with the row in hand. With three changes and batches of two,
the third is only in a variable when the loop ends. Storing it fails, and the slot no longer has it. The control has four changes.
"""
from rig import Cluster, args, verdict

CONSUME = """DO $$ DECLARE change text; batch text[] := '{}'; BEGIN
    FOR change IN SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table%' LOOP
        IF cardinality(batch) = 2 THEN INSERT INTO sink SELECT unnest(batch); COMMIT; batch := '{}'; END IF;
        batch := batch || change;
    END LOOP;
    INSERT INTO sink SELECT unnest(batch);
END $$"""
CHANGES = 4 if args.control else 3

with Cluster() as cluster:
    sql = cluster.session()
    sql.must("CREATE TABLE source (id int PRIMARY KEY); CREATE UNLOGGED TABLE sink (data text CONSTRAINT fault CHECK (data NOT LIKE '%:3'))")
    sql.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    sql.must(f"INSERT INTO source SELECT generate_series(1, {CHANGES})")
    assert sql(CONSUME) == "23514"
    sql.must("ALTER TABLE sink DROP CONSTRAINT fault")
    sql.must(CONSUME)
    [(stored,)] = sql.must("SELECT count(DISTINCT data) FROM sink")
verdict(stored != CHANGES, f"after a failure and a second run, {stored} of {CHANGES} changes are stored")
