"""Promised (checks/PROMISES.md 24): an answer that PostgreSQL's manual allows. Row 3 fits the second arm of an OR, and makes the first fail.
So a statement must either fail or take that row. After a volatile call it succeeds without the row, and an UPDATE passes it over.
The control leaves the call out."""
from rig import Cluster, args, verdict

WHERE = f"WHERE {'true' if args.control else 'allowed(id)'} AND (total / parts > 1 AND id = 2 OR id = 3)"

with Cluster() as cluster:
    sql = cluster.session()
    sql.must("""CREATE TABLE bills (id int PRIMARY KEY, total int, parts int, paid bool);
        INSERT INTO bills VALUES (1, 10, 1), (2, 10, 2), (3, 10, 0);
        CREATE FUNCTION allowed(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END'""")
    read = sql(f"SELECT id FROM bills {WHERE} ORDER BY id")
    written = sql(f"WITH done AS (UPDATE bills SET paid = true {WHERE} RETURNING id) SELECT id FROM done ORDER BY id")
verdict(any(it not in ("22012", [(2,), (3,)]) for it in (read, written)), f"SELECT gave {read}, and UPDATE {written}")
