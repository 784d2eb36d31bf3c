"""checks/PROMISES.md 26: "SERIALIZABLE is serializable, over ranges and indexes too."

A credits account 15 by its key in a savepoint, finds no row, rolls back to the savepoint and parks the credit. B adds the partition for
that account, and opens it with all that is parked, which it sees as nothing. Both commit, and the credit stays parked, as in no serial order.
In the control the partition is there from the start, and A gets 40001.
"""

from ledger_rig import SMALL
from rig import Cluster, args, verdict

PARTITION = "CREATE TABLE accounts_2 PARTITION OF accounts FOR VALUES FROM (10) TO (20)"

with Cluster(**SMALL) as cluster:
    a, b = cluster.session(), cluster.session()
    a.must("""
        CREATE TABLE accounts (id int PRIMARY KEY, balance bigint) PARTITION BY RANGE (id);
        CREATE TABLE accounts_1 PARTITION OF accounts FOR VALUES FROM (0) TO (10);
        CREATE TABLE parked (amount int)""")
    if args.control:
        b.must(PARTITION)
    a.must("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT credit")
    assert a.must("UPDATE accounts SET balance = balance + 500 WHERE id = 15 RETURNING id") == []
    a.must("ROLLBACK TO credit; INSERT INTO parked VALUES (500)")
    b.must("BEGIN ISOLATION LEVEL SERIALIZABLE")
    if not args.control:
        b.must(PARTITION)
    b.must("INSERT INTO accounts SELECT 15, coalesce(sum(amount), 0) FROM parked; DELETE FROM parked; COMMIT")
    answer = a("COMMIT")
    state = b.must("SELECT balance, (SELECT sum(amount) FROM parked) FROM accounts")
verdict(answer == "ok", f"A's commit: {answer}; the balance and what is parked: {state}")
