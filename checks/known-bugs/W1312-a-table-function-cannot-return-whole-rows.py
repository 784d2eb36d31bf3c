"""Promised (docs/sql.md): a statement gives PostgreSQL's answer, or 0A000. A SQL function that RETURNS TABLE, or SETOF record with OUT
parameters, and selects one column of a row type is created, but each call gets 42P13. The control selects the columns.
"""

from planner_rig import compare
from rig import args

compare(f"""CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2);
            CREATE FUNCTION f() RETURNS TABLE (a int, b int) LANGUAGE sql AS 'SELECT {"t.*" if args.control else "t"} FROM t'""",
        "SELECT * FROM f()")
