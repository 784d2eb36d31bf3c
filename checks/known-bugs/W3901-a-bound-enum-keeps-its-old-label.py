"""Promised: PostgreSQL 15's answer, or an error (docs/sql.md).

A prepared insert with an enum for a parameter waits for a migration that renames the label. The row gets the new label,
but its trigger sees the old one, and stores that in the outbox. The control's migration renames another label.
"""
from clients_rig import Bind, Execute, Parse, Sync, Wire
from rig import Answer, Cluster, Postgres, Server, args, until, verdict


def play(server: Server) -> tuple[str, Answer]:
    admin, client = server.session(), Wire(server.dsn)
    admin.must("""
        CREATE TYPE stage AS ENUM ('new', 'paid');
        CREATE TABLE bill (stage stage);
        CREATE TABLE outbox (event jsonb);
        CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO outbox VALUES (to_jsonb(NEW)); RETURN NEW; END';
        CREATE TRIGGER announce BEFORE INSERT ON bill FOR EACH ROW EXECUTE FUNCTION announce()""")
    client(Parse("INSERT INTO bill VALUES ($1)", "add") + Sync)
    admin.must(f"BEGIN; LOCK bill; ALTER TYPE stage RENAME VALUE '{'paid' if args.control else 'new'}' TO 'open'")
    client.send(Bind("add", params=["new"]) + Execute() + Sync)
    assert until(lambda: admin.must("SELECT 1 FROM pg_locks WHERE NOT granted"), 10)
    admin.must("COMMIT")
    return client(b"")[-2], admin("SELECT stage::text, event ->> 'stage' FROM bill, outbox")


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got != expected and not (got[0] in ("E 40001", "E 0A000", "E 22P02") and got[1] == []), f"PostgreSQL {expected}, Ledgerline {got}")
