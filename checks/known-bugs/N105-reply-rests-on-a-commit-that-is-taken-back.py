"""docs/promises.md: "No reply shows what could still be lost (R2)", but for a write's bare tag and early results.

One commit waits for storage. Three other transactions each write, and then at once get rows that only this commit explains.
A failover takes it back.
1. It freezes driver 2. An UPDATE pays all who are not frozen, and driver 2's payout then reads 'due'. This is the case that the journal admits.
2. It debits account 1 to 7. A trigger writes an approval if there are funds, and a count of the approvals then gives 0.
3. It credits account 2 with 500. A plain UPDATE of that same row, by its key, debits 150 of the 100, and an index then finds nobody overdrawn.
The control first reads the row that each transaction has itself written, so its replies wait, and are lost with the writer.
"""
import time

from ledger_rig import ONE_GROUP_IN_USE, Background, nodes_with_the_pages
from rig import Answer, Cluster, args, verdict

SCHEMA = """
CREATE TABLE payouts (driver int PRIMARY KEY, state text); INSERT INTO payouts VALUES (1, 'due'), (2, 'due');
CREATE TABLE frozen (driver int PRIMARY KEY);
CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts SELECT g, 100 FROM generate_series(1, 5000) g;
CREATE INDEX overdrawn ON accounts (id) WHERE balance < 0;
CREATE TABLE requests (account int PRIMARY KEY); CREATE TABLE approvals (account int PRIMARY KEY);
CREATE FUNCTION approve() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO approvals SELECT id FROM accounts WHERE id = NEW.account AND balance >= 50; RETURN NEW; END $$;
CREATE TRIGGER approve AFTER INSERT ON requests FOR EACH ROW EXECUTE FUNCTION approve()"""
LOST = "INSERT INTO frozen VALUES (2); UPDATE accounts SET balance = 7 WHERE id = 1; UPDATE accounts SET balance = 600 WHERE id = 2"
CASES = [  # The write, a read of what it wrote, and the read that tells.
    ("UPDATE payouts p SET state = 'paid' WHERE NOT EXISTS (SELECT FROM frozen f WHERE f.driver = p.driver)",
     "SELECT * FROM payouts WHERE driver = 1", "SELECT state FROM payouts WHERE driver = 2"),
    ("INSERT INTO requests VALUES (1)", "SELECT * FROM requests", "SELECT count(*) FROM approvals"),
    ("UPDATE accounts SET balance = balance - 150 WHERE id = 2",
     "SELECT * FROM accounts WHERE id = 2", "SELECT count(*) FROM accounts WHERE balance < 0"),
]

with Cluster(**ONE_GROUP_IN_USE) as c:
    away, writer = nodes_with_the_pages(c), c.nodes("writer")[0]
    first, *sessions = (c.session() for _ in range(4))
    first.must(SCHEMA)
    expected = []
    shown: list[Answer | None] = []
    for session, (write, _, read) in zip(sessions, CASES, strict=False):
        expected.append(session.must(f"BEGIN; {write}; {read}"))
        session.must("ROLLBACK")
    time.sleep(1.5)
    for node in away:
        c.signal(node)
    time.sleep(0.3)
    commit = Background(first, LOST, 0.3)
    for session, (write, own, read) in zip(sessions, CASES, strict=False):
        session.must("BEGIN")
        shown.append(Background(session, write).answer and Background(session, f"{own}; " * args.control + read).answer)
    assert commit.answer is None, f"the commit did not wait: {commit.answer}"
    c.signal(writer)
    for node in away:
        c.call("start", node["name"])
    assert c.writable_within(60), "no new writer"
    assert not c.session().must("SELECT driver FROM frozen"), "the commit survived"
    verdict(any(isinstance(got, list) and got != right for got, right in zip(shown, expected, strict=False)),
            f"shown beside a commit that was then lost: {shown}; without that commit: {expected}")
