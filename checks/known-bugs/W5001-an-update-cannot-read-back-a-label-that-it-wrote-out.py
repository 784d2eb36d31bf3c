"""docs/sql.md: "A statement gives an answer that PostgreSQL 15's manual allows".

An UPDATE waits for a row. Meanwhile the row's enum gains a label, and the row's holder gives it that label. The UPDATE's trigger passes the row
through JSON, and fails with 22P02, which no client retries, although the label is committed. The control adds the label first.
"""
from ledger_rig import SMALL, Background
from rig import Answer, Cluster, Postgres, Server, args, verdict

ADD = "ALTER TYPE status ADD VALUE IF NOT EXISTS 'refunded'"


def play(server: Server) -> Answer | None:
    holder, waiter, admin = server.session(), server.session(), server.session()
    admin.must("""CREATE TYPE status AS ENUM ('new', 'paid'); CREATE TABLE payments (id int PRIMARY KEY, state status, fee int);
        INSERT INTO payments VALUES (1, 'new', 0);
        CREATE FUNCTION patch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN jsonb_populate_record(NEW, to_jsonb(NEW)); END';
        CREATE TRIGGER patch BEFORE UPDATE ON payments FOR EACH ROW EXECUTE FUNCTION patch()""")
    if args.control:
        admin.must(ADD)
    holder.must("BEGIN; SELECT FROM payments FOR UPDATE")
    update = Background(waiter, "UPDATE payments SET fee = 5 RETURNING fee")
    alter = Background(admin, ADD, 3)
    holder("UPDATE payments SET state = 'refunded'")
    holder.must("COMMIT")
    assert alter.wait() == "ok"
    return update.wait()


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got not in (expected, "40001"), f"the UPDATE gave {got}; PostgreSQL: {expected}")
