"""checks/PROMISES.md 26: "SERIALIZABLE is serializable, over ranges and indexes too."

A asks a function for the limit, and parks a payment that is over it. B replaces the function, and posts all that is parked, which it sees as
nothing. Both commit, and the payment stays parked, as in no serial order. In the control B changes the row that the function reads.
"""

from ledger_rig import SMALL
from rig import Cluster, args, verdict

with Cluster(**SMALL) as cluster:
    a, b = cluster.session(), cluster.session()
    a.must("""
        CREATE TABLE payments (amount int); CREATE TABLE parked (amount int); CREATE TABLE caps AS SELECT 100 AS n;
        CREATE FUNCTION cap() RETURNS int LANGUAGE sql AS 'SELECT n FROM caps'""")
    a.must("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO parked SELECT 500 WHERE 500 > cap()")
    b.must("BEGIN ISOLATION LEVEL SERIALIZABLE")
    b.must("UPDATE caps SET n = 1000" if args.control else "CREATE OR REPLACE FUNCTION cap() RETURNS int LANGUAGE sql AS 'SELECT 1000'")
    b.must("INSERT INTO payments SELECT * FROM parked; DELETE FROM parked; COMMIT")
    answer = a("COMMIT")
    state = b.must("SELECT (SELECT sum(amount) FROM payments), (SELECT sum(amount) FROM parked)")
verdict(answer == "ok", f"A's commit: {answer}; posted and parked: {state}")
