"""docs/sql-differences.md: `DISABLE TRIGGER ALL` stops a table's foreign keys "until it is enabled again".

A partition of a referenced table is detached while the table's triggers are disabled, and attached after they are enabled.
A referenced row in it can then be deleted, where PostgreSQL gives 23503. The control enables them before the detach.
"""

from rig import Cluster, args, verdict

with Cluster() as c:
    sql = c.session()
    sql.must("CREATE TABLE accounts (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE rest PARTITION OF accounts DEFAULT")
    sql.must("CREATE TABLE charges (account int REFERENCES accounts)")
    steps = ["ENABLE TRIGGER ALL", "DETACH PARTITION rest"]
    for step in "DISABLE TRIGGER ALL", *(steps if args.control else steps[::-1]), "ATTACH PARTITION rest DEFAULT":
        sql.must(f"ALTER TABLE accounts {step}")
    sql.must("INSERT INTO accounts VALUES (1); INSERT INTO charges VALUES (1)")
    answer = sql("DELETE FROM accounts")
    verdict(answer != "23503", f"deleting a charged account got {answer}")
