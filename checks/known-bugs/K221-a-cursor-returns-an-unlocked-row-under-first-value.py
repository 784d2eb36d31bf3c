"""Promised: `FOR UPDATE` locks the rows that it returns.

Happens: a window with `first_value` over a `FOR UPDATE` subquery reads ahead. `ROLLBACK TO` frees the lock of a row that was read ahead, and the next
`FETCH` returns that row unlocked, so another session changes it. PostgreSQL locks it, though not under `sum`.

Control: no `ROLLBACK TO`.
"""
from known_rig import same_as_postgres
from rig import Cluster, Postgres, args


def case(server: Cluster | Postgres) -> object:
    sql, other = server.session(), server.session()
    sql.must("CREATE TABLE jobs (id int PRIMARY KEY, taken bool); INSERT INTO jobs SELECT generate_series(1, 5)")
    sql.must("BEGIN; DECLARE c CURSOR FOR SELECT id, first_value(id) OVER () FROM (SELECT id FROM jobs ORDER BY id FOR UPDATE) s")
    sql.must("SAVEPOINT s; FETCH c")
    if not args.control:
        sql.must("ROLLBACK TO s")
    row = sql("FETCH c")
    other.must("SET lock_timeout = '1s'")
    return None if isinstance(row, str) else {"fetched": row, "rival_update": other("UPDATE jobs SET taken = true WHERE id = 2")}


same_as_postgres(case)
