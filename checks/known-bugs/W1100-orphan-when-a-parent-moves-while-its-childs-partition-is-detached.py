"""docs/partitions.md: "foreign keys in both directions" work on partitions. checks/PROMISES.md 33: foreign keys hold under concurrency.

Holds, partitioned by month, refer to the partition of open accounts. While a month is being detached, an update closes an account,
which moves it out of that partition. PostgreSQL answers 23503. Here the update commits, and the detached table's key has an orphan.
In the control the detach has committed before the update begins.
"""

from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, args, verdict


def play(server: Cluster | Postgres) -> tuple[object, int]:
    operator, client = server.session(), server.session()
    operator.must("""
        CREATE TABLE accounts (id int, state text) PARTITION BY LIST (state);
        CREATE TABLE open_accounts PARTITION OF accounts (UNIQUE (id)) FOR VALUES IN ('open');
        CREATE TABLE closed_accounts PARTITION OF accounts FOR VALUES IN ('closed');
        CREATE TABLE holds (month int, account int REFERENCES open_accounts (id)) PARTITION BY LIST (month);
        CREATE TABLE holds_1 PARTITION OF holds FOR VALUES IN (1);
        INSERT INTO accounts VALUES (7, 'open');
        INSERT INTO holds VALUES (1, 7)""")
    operator.must("BEGIN; ALTER TABLE holds DETACH PARTITION holds_1" + "; COMMIT" * args.control)
    closing = Background(client, "UPDATE accounts SET state = 'closed' WHERE id = 7", 0)
    waits = f"SELECT FROM pg_locks WHERE NOT granted AND pid = {client.link.info.backend_pid}"
    watcher = server.session()
    while closing.wait(0.05) is None and watcher.must(f"SELECT EXISTS ({waits})") == [(False,)]:
        pass
    operator.must("COMMIT")
    answer = closing.wait()
    orphans = "SELECT count(*) FROM holds_1 WHERE account NOT IN (SELECT id FROM open_accounts)"
    return answer, operator.must(orphans)[0][0]


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got[1] > 0, f"the update's answer and the orphans: {got}; PostgreSQL: {expected}")
