"""docs/sql.md: "A statement gives an answer that PostgreSQL 15's manual allows". There row locks "block only writers and lockers to the
same row", and a duplicate waits only for a transaction that is inserting or deleting its key. docs/sql-differences.md lists a wait only for DO NOTHING.

A refund holds a payment FOR UPDATE, and then credits the rider. A client's retry of that payment has debited the rider, and inserts the
payment's key again. PostgreSQL answers 23505 at once. Here the insert waits for the lock, and one of the two gets 40P01.
In the control the refund reads the payment without a lock.
"""
from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> tuple[object, ...]:
    refund, retry = server.session(), server.session()
    refund.must("""CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 1000);
                   CREATE TABLE payments (id int PRIMARY KEY, fare int); INSERT INTO payments VALUES (7, 500)""")
    refund.must("BEGIN; SELECT fare FROM payments WHERE id = 7" + " FOR UPDATE" * (not args.control))
    retry.must("BEGIN; UPDATE accounts SET balance = balance - 500 WHERE id = 1")
    insert = Background(retry, "INSERT INTO payments VALUES (7, 500)", 2)
    credit = Background(refund, "UPDATE accounts SET balance = balance + 500 WHERE id = 1; COMMIT")
    return insert.wait(10), credit.wait(10)


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got != expected, f"the retry and the refund got {got}; PostgreSQL: {expected}")
