"""Promised: a stream has each transaction whole, so that a consumer ends with the rows that Ledgerline has (docs/replication.md).

Happens: one transaction adds a last fee to a commutative balance, renames the table away, makes a new one of the old name, and
opens it at zero. The increment is recorded at the commit, but under the name that its table had at the time. So it comes after the
new table's insert, and PostgreSQL's subscriber overwrites the new row with the old table's sum. There is no error.

Control: the column is not commutative.
"""
from rig import Cluster, args, verdict
from streams_rig import conninfo, is_copied, source, until

TABLE = "CREATE TABLE fees (id int PRIMARY KEY, balance bigint)"
with Cluster() as cluster, source() as postgres:
    here, there = cluster.session(), postgres.session()
    for side in here, there:
        side.must(TABLE + "; CREATE TABLE done (id int PRIMARY KEY)")
    if not args.control:
        here.must("ALTER TABLE fees ALTER balance SET (commutative = true)")
    here.must("INSERT INTO fees VALUES (1, 5000); CREATE PUBLICATION p FOR ALL TABLES")
    there.must(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo(cluster.dsn)}' PUBLICATION p")
    assert until(lambda: is_copied(there))
    here.must(f"""BEGIN; UPDATE fees SET balance = balance + 1 WHERE id = 1; ALTER TABLE fees RENAME TO fees_2026;
                  {TABLE}; TRUNCATE fees; INSERT INTO fees VALUES (1, 0); COMMIT""")
    here.must("INSERT INTO done VALUES (1)")
    assert until(lambda: there("TABLE done"))
    verdict(here("TABLE fees") != there("TABLE fees"), f"Ledgerline has {here('TABLE fees')}, its subscriber {there('TABLE fees')}")
