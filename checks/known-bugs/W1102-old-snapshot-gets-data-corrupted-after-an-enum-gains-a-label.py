"""docs/sql.md: a statement gives "an answer that PostgreSQL 15's manual allows". docs/sql-differences.md adds only cases of 40001.

After a REPEATABLE READ transaction has its snapshot, an enum gains a label, and rows are given it. The transaction then locks such a row
FOR KEY SHARE, and deletes the parent of another. PostgreSQL gives the row, and 23503. Here both get XX001, "data corrupted", on sound data.
In the control the label is added before the snapshot.
"""

from ledger_rig import SMALL
from rig import Cluster, Postgres, args, verdict

ADD = "ALTER TYPE state ADD VALUE IF NOT EXISTS 'disputed'"


def play(server: Cluster | Postgres) -> list[object]:
    old, other = server.session(), server.session()
    other.must("""
        CREATE TYPE state AS ENUM ('paid');
        CREATE TABLE riders (id int PRIMARY KEY);
        CREATE TABLE rides (id int PRIMARY KEY, state state, rider int REFERENCES riders, receipt int UNIQUE);
        INSERT INTO riders VALUES (1), (2);
        INSERT INTO rides VALUES (1, 'paid', 1)""")
    if args.control:
        other.must(ADD)
    old.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT start")
    other.must(ADD)
    other.must("UPDATE rides SET state = 'disputed'; INSERT INTO rides VALUES (2, 'disputed', 2)")
    statements = ["SELECT * FROM rides WHERE id = 1 FOR KEY SHARE", "DELETE FROM riders WHERE id = 2"]
    return [old(f"ROLLBACK TO start; {statement}") for statement in statements]


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
broken = any(ours not in (theirs, "40001") for ours, theirs in zip(got, expected, strict=True))
verdict(broken, f"the lock and the delete got {got}; PostgreSQL: {expected}")
