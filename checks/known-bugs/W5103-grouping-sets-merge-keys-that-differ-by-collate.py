"""A query gives PostgreSQL's answer, or is refused with 0A000.

Two grouping keys that differ only by COLLATE count as one, so neither is null in the set that leaves it out.
The control makes them differ by a call.
"""

from rig import Cluster, args, verdict

with Cluster() as c:
    sql = c.session()
    sql.must("CREATE TABLE t AS SELECT 'a'::text AS a")
    key = "lower(a)" if args.control else 'a COLLATE "C"'
    answer = sql(f"SELECT {key}, a FROM t GROUP BY GROUPING SETS (({key}), (a)) ORDER BY 1, 2")
    verdict(answer not in ([("a", None), (None, "a")], "0A000"), f"the query got {answer}")
