"""Promised: SQL behaves as in PostgreSQL, but for what docs/sql-differences.md lists.

CREATE TABLE AS stores an order's id, from lastval(), and numbers its lines from another sequence. It is overtaken by a new
label of an enum, and run again unseen. The second run's lastval() is the first run's last line, so the lines name another order.
The control adds no label.
"""
import threading

from rig import Answer, Cluster, Postgres, Server, args, verdict


def play(server: Server) -> Answer:
    sql, migration = server.session(), server.session()
    sql.must("CREATE TYPE state AS ENUM ('new'); CREATE TABLE orders (id serial); CREATE SEQUENCE line START 500")
    sql.must("INSERT INTO orders DEFAULT VALUES")
    migration.must("BEGIN" if args.control else "BEGIN; ALTER TYPE state ADD VALUE 'sent'")
    commit = threading.Timer(1, migration, ["COMMIT"])
    commit.start()
    answer = sql("CREATE TABLE lines AS SELECT (SELECT lastval()) AS id, nextval('line'), 'new'::state FROM generate_series(1, 3)")
    commit.join()
    return sql("SELECT DISTINCT id FROM lines") if answer == "ok" else answer


with Postgres() as postgres, Cluster(threads=2) as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got not in (expected, "40001"), f"the lines' order is {got}, and in PostgreSQL {expected}")
