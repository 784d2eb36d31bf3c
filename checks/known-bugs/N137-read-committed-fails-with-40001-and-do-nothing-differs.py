"""docs/sql.md: "A statement gives an answer that PostgreSQL 15's manual allows". Three cases that docs/sql-differences.md admits:

1. At READ COMMITTED an UPDATE of one row waits for its holder. Meanwhile 210,000 other rows of the table are purged. It gets 40001.
2. A batch has written 50,000 entries, and holds one payment FOR UPDATE. A retry's INSERT ... ON CONFLICT DO NOTHING of that payment waits.
3. At REPEATABLE READ, DO NOTHING overlooks an update that changed no value, once 128 MB have been committed since. PostgreSQL gives 40001.
The control purges 1,000 rows, writes no entries, and commits 1 MB.
"""
from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, Server, args, verdict


def play(server: Server) -> tuple[object, ...]:
    a, b, other = server.session(), server.session(), server.session()
    a.must("""CREATE TABLE outbox (id int PRIMARY KEY, tries int); INSERT INTO outbox SELECT g, 0 FROM generate_series(1, 220000) g;
              CREATE TABLE payments (id int PRIMARY KEY, fare int); INSERT INTO payments VALUES (1, 500);
              CREATE TABLE entries (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY, body text)""")
    a.must("BEGIN; UPDATE outbox SET tries = tries + 1 WHERE id = 220000")
    update = Background(b, "UPDATE outbox SET tries = tries + 1 WHERE id = 220000", 0.5)
    other.must(f"DELETE FROM outbox WHERE id <= {1000 if args.control else 210000}")
    a.must("COMMIT")
    update.wait()

    RETRY = "INSERT INTO payments VALUES (1, 500) ON CONFLICT DO NOTHING"
    a.must(f"BEGIN; INSERT INTO entries SELECT generate_series(1, {0 if args.control else 50000}); SELECT FROM payments FOR UPDATE")
    retry = Background(b, RETRY, 3)
    beside_a_lock = retry.answer or "waits"
    a.must("COMMIT")
    retry.wait()

    b.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM entries")
    a.must("INSERT INTO entries SELECT generate_series(-1000, -1)")
    a.must("UPDATE payments SET fare = fare")
    for turn in range(1 if args.control else 180):
        a.must(f"INSERT INTO notes SELECT g, repeat('x', 1000) || {turn} FROM generate_series(1, 1000) g ON CONFLICT (id) DO UPDATE SET body = excluded.body")
    return update.answer, beside_a_lock, b(RETRY)


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got != expected, f"the update, the retry beside a lock, the retry in an old snapshot: {got}; PostgreSQL: {expected}")
