"""Promised: statements behave as in PostgreSQL (promise 24), where DDL on one partition leaves the others' writers alone.

Happens: while an index build or a `TRUNCATE` of an old partition is uncommitted, an insert through the parent into another partition
waits.

Control: the DDL is on an unrelated table.
"""
from known_rig import same_as_postgres
from rig import Cluster, Postgres, args


def case(server: Cluster | Postgres) -> object:
    admin, payer = server.session(), server.session()
    admin.must("""CREATE TABLE payments (id int, year int) PARTITION BY LIST (year); CREATE TABLE unrelated (id int);
        CREATE TABLE past PARTITION OF payments FOR VALUES IN (2020); CREATE TABLE present PARTITION OF payments FOR VALUES IN (2027)""")
    payer.must("SET lock_timeout = '3s'")
    answers = []
    for ddl in "CREATE INDEX ON {} (id)", "TRUNCATE {}":
        admin.must("BEGIN; " + ddl.format("unrelated" if args.control else "past"))
        answers.append(payer("INSERT INTO payments VALUES (1, 2027)"))
        admin.must("COMMIT")
    return answers


same_as_postgres(case)
