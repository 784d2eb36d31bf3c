"""A scalar subquery with a star is named after its column, as in PostgreSQL (W3204).

In a new BEGIN ATOMIC body it is named "?column?", so the JSON of its row has another key than the same query gives elsewhere.
The control writes the column out.
"""

from rig import Cluster, args, verdict

with Cluster(replicas=0, groups=1) as cluster:
    session = cluster.session()
    query = f"SELECT to_jsonb(s) FROM (SELECT (SELECT {'cents' if args.control else '*'} FROM fee)) s"
    session.must(f"CREATE TABLE fee AS SELECT 7 AS cents; CREATE FUNCTION receipt() RETURNS jsonb BEGIN ATOMIC {query}; END")
    plain, bound = session.must(query), session.must("SELECT receipt()")
verdict(bound != [({"cents": 7},)], f"the query gives {plain}, and the function {bound}")
