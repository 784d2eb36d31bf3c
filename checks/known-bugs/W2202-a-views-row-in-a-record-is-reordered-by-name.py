"""Promised: SQL behaves as in PostgreSQL, but for what docs/sql-differences.md lists.

A view gives a transfer's reversal as (dst, src). Its whole row is put in a record, and passed to a function of the table's type.
PostgreSQL refuses, and 0.2.0 stores the reversal. Now it is taken for a partition's row, and stores a second payment.
The control gives the view's columns other names.
"""
from rig import Cluster, args, verdict

with Cluster(threads=2) as cluster:
    sql = cluster.session()
    sql.must(f"""CREATE TABLE transfers AS SELECT 1 AS src, 2 AS dst;
        CREATE VIEW reversals {"(a, b)" * args.control} AS SELECT dst, src FROM transfers;
        CREATE FUNCTION post(t transfers) RETURNS void LANGUAGE sql AS 'INSERT INTO transfers VALUES (t.src, t.dst)'""")
    answer = sql("DO $$ DECLARE r record := (SELECT v FROM reversals v); BEGIN PERFORM post(r); END $$")
    rows = sql.must("TABLE transfers")
verdict(rows == [(1, 2), (1, 2)], f"the block gave {answer}, and the transfers are {rows}")
