"""Promised (docs/sql.md): REPEATABLE READ is as in PostgreSQL, where a transaction that only reads gets no 40001.

Happens, on the writer: a staging table is emptied with RESTART IDENTITY during a report that never reads it. The report then asks `pg_sequences`
for another table's sequence, and fails with 40001. Control: the TRUNCATE continues the identity.
"""
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster:
    writer, report = cluster.session(), cluster.session()
    writer.must("CREATE TABLE payouts (id bigserial); CREATE TABLE staging (id serial); INSERT INTO payouts DEFAULT VALUES")
    report.must("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE payouts")
    writer.must(f"TRUNCATE staging {'CONTINUE' if args.control else 'RESTART'} IDENTITY")
    answer = report("SELECT last_value > 0 FROM pg_sequences WHERE sequencename = 'payouts_id_seq'")
verdict(answer != [(True,)], f"the report got {answer}")
