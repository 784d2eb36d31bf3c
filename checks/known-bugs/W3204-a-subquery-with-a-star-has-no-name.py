"""Promised: PostgreSQL's answers (docs/sql.md). There a scalar subquery is named after its column, even behind a star.
Here it is not, so ORDER BY takes the table's column of that name. The control names the column."""
from paths_rig import compare
from rig import args

column = "b" if args.control else "*"
compare(star=("CREATE TABLE t (b int); INSERT INTO t VALUES (10), (30)",
              [f"SELECT (SELECT {column} FROM (SELECT -t.b AS b) i) FROM t ORDER BY b LIMIT 1"]))
