"""docs/partitions.md: "Tables are partitioned as in PostgreSQL 15". There DETACH ... CONCURRENTLY adds "a CHECK constraint that duplicates
the partition constraint".

Entries are partitioned by currency, and then by month. A month of euros is detached concurrently, and is given a row in dollars.
PostgreSQL answers 23514. Here the check has only the month, and the row is stored. In the control the row has the wrong month.
"""

from ledger_rig import SMALL
from rig import Cluster, Postgres, args, verdict


def play(server: Cluster | Postgres) -> object:
    sql = server.session()
    sql.must("""
        CREATE TABLE entries (currency text, month int) PARTITION BY LIST (currency);
        CREATE TABLE euros PARTITION OF entries FOR VALUES IN ('EUR') PARTITION BY LIST (month);
        CREATE TABLE euros_1 PARTITION OF euros FOR VALUES IN (1)""")
    sql.must("ALTER TABLE euros DETACH PARTITION euros_1 CONCURRENTLY")
    return sql("INSERT INTO euros_1 VALUES " + ("('EUR', 2)" if args.control else "('USD', 1)"))


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got != expected, f"the insert got {got}; PostgreSQL: {expected}")
