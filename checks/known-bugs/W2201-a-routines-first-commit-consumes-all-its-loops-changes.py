"""Promised: a slot moves only once its statement has succeeded (docs/replication.md), and an error after a routine's COMMIT
"undoes only that work ... so retry from the last COMMIT" (docs/sql.md).

A procedure loops over pg_logical_slot_get_changes, and commits each row. Its first COMMIT moves the slot past them all.
A lock timeout fails the third row, and the retry finds nothing. PostgreSQL loses them too, but promises no better.
The control commits only at the end.
"""
from rig import Cluster, args, verdict

with Cluster(threads=2) as cluster:
    sql, other = cluster.session(), cluster.session()
    sql.must(f"""CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE sink (data text); SET lock_timeout = 200;
        CREATE PROCEDURE drain() LANGUAGE plpgsql AS $$ DECLARE d text; n int := 0; BEGIN
          FOR d IN SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table public.t:%' LOOP
            n := n + 1; PERFORM pg_advisory_xact_lock(n); INSERT INTO sink VALUES (d); {"" if args.control else "COMMIT;"}
          END LOOP; END $$""")
    sql.must("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    for n in range(10):
        sql.must(f"INSERT INTO t VALUES ({n})")
    other.must("SELECT pg_advisory_lock(3)")
    assert sql("CALL drain()") == "55P03"
    other.must("SELECT pg_advisory_unlock(3)")
    sql.must("CALL drain()")
    stored = len(sql.must("SELECT DISTINCT data FROM sink"))
verdict(stored < 10, f"after 55P03 and a retry, {stored} of 10 changes are stored")
