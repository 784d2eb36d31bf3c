"""Promised (docs/sql.md): sequences are as in PostgreSQL, where a transaction reads what its own `setval` has set.

Happens, on the writer: another session empties a table after a REPEATABLE READ transaction has begun. That transaction sets the table's
sequence to 7, and then reads a `last_value` of 224. Control: the other session uses DELETE.
"""
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster:
    other, job = cluster.session(), cluster.session()
    other.must("CREATE TABLE staging (id serial, n int); INSERT INTO staging (n) SELECT generate_series(1, 100); CREATE TABLE jobs ()")
    job.must("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE jobs")
    other.must("DELETE FROM staging" if args.control else "TRUNCATE staging")
    job.must("SELECT setval('staging_id_seq', 7)")
    shown = job.must("SELECT last_value FROM staging_id_seq")
verdict(shown != [(7,)], f"after setval to 7, last_value is {shown}")
