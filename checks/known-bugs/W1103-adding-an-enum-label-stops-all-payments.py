"""docs/sql-differences.md, DDL: "DDL waits only for open DDL on the same object". No page says that ALTER TYPE locks tables.

A batch has inserted a payment, and stays open. ALTER TYPE ... ADD VALUE is run on the payments' enum. In PostgreSQL it locks no table, and
other payments go on. Here it queues for the table behind the batch, and every writer of the table queues behind it until the batch ends.
In the control the label is added to another enum.
"""

from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, args, verdict


def play(server: Cluster | Postgres) -> object:
    batch, operator, payer = server.session(), server.session(), server.session()
    batch.must("""
        CREATE TYPE state AS ENUM ('paid');
        CREATE TYPE other AS ENUM ('paid');
        CREATE TABLE payments (id int PRIMARY KEY, state state)""")
    batch.must("BEGIN; INSERT INTO payments VALUES (1, 'paid')")
    adding = Background(operator, f"ALTER TYPE {'other' if args.control else 'state'} ADD VALUE 'disputed'", 0)
    while adding.wait(0.05) is None and not payer.must("SELECT pid FROM pg_locks WHERE NOT granted"):
        pass
    answer = payer("SET lock_timeout = '3s'; INSERT INTO payments VALUES (2, 'paid')")
    batch.must("COMMIT")
    assert adding.wait() == "ok"
    return answer


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got != expected, f"another payment got {got}; PostgreSQL: {expected}")
