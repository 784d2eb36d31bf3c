"""Promised: timeouts work as in PostgreSQL. Only one "while a reply waits for storage" ends the connection, "with 08007 if a
commit was waiting" (docs/sql-differences.md).

A statement commits, and times out much later while it waits for a lock: CREATE INDEX CONCURRENTLY, or a procedure.
The cluster is healthy, and that commit has long been durable. The connection often ends with 08007, and not with a plain 57014.
The control leaves the earlier commit out.
"""
from collections import Counter

from clients_rig import Wire
from rig import Cluster, args, verdict

concurrently, commit = ("", "") if args.control else ("CONCURRENTLY", "COMMIT;")
statements = {
    "index": f"CREATE INDEX {concurrently} ON account (balance)",
    "procedure": f"DO $$ BEGIN INSERT INTO run VALUES (1); {commit} UPDATE account SET balance = 2; END $$",
}
with Cluster() as cluster:
    holder = cluster.session()
    holder.must("CREATE TABLE run (n int); CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0)")
    holder.must("BEGIN; UPDATE account SET balance = 1")
    ends: dict[str, Counter[str]] = {form: Counter() for form in statements}
    for form, sql in statements.items():
        for _ in range(60):
            client = Wire(cluster.dsn, options="-c statement_timeout=300")
            ends[form][client(sql)[-2]] += 1
            client.close()
verdict(any(set(got) != {"E 57014"} for got in ends.values()), {form: dict(got) for form, got in ends.items()})
