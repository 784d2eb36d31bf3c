"""checks/PROMISES.md 26: "SERIALIZABLE is serializable, over ranges and indexes too."

A check refuses A's payment, so A rolls back to a savepoint and parks it. B drops the check, and posts all that is parked, which it sees as
nothing. Both commit, and the payment stays parked, as in no serial order. In the control the limit is a row that a trigger reads, and A gets 40001.
"""

from ledger_rig import SMALL
from rig import Cluster, args, verdict

CHECK = "ALTER TABLE payments ADD CONSTRAINT cap CHECK (amount <= 100)"
TRIGGER = """
    CREATE TABLE caps AS SELECT 100 AS cap;
    CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN IF EXISTS (SELECT FROM caps WHERE NEW.amount > cap) THEN RAISE check_violation; END IF; RETURN NEW; END $$;
    CREATE TRIGGER cap BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION cap()"""

with Cluster(**SMALL) as cluster:
    a, b = cluster.session(), cluster.session()
    a.must("CREATE TABLE payments (amount int); CREATE TABLE parked (amount int)")
    a.must(TRIGGER if args.control else CHECK)
    a.must("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT payment")
    assert a("INSERT INTO payments VALUES (500)") == "23514"
    a.must("ROLLBACK TO payment; INSERT INTO parked VALUES (500)")
    b.must("BEGIN ISOLATION LEVEL SERIALIZABLE")
    b.must("DELETE FROM caps" if args.control else "ALTER TABLE payments DROP CONSTRAINT cap")
    b.must("INSERT INTO payments SELECT * FROM parked; DELETE FROM parked; COMMIT")
    answer = a("COMMIT")
    state = b.must("SELECT (SELECT sum(amount) FROM payments), (SELECT sum(amount) FROM parked)")
verdict(answer == "ok", f"A's commit: {answer}; posted and parked: {state}")
