"""docs/security.md: "PostgreSQL 15 decides what a right allows"; a view's "tables are read as its owner".

The tables are in a closed schema, and the application has rights only on views of them. Its INSERT through a view fails
with "permission denied for schema" if the table has a serial or an identity column. So does reading a view or a policy
that has a regclass literal. PostgreSQL allows all four. Control: the role has USAGE on the schema.
"""
from rig import Answer, Cluster, Postgres, Server, args, verdict
from rights_rig import login, make_roles


def play(server: Server) -> list[Answer]:
    admin = server.session()
    make_roles(admin, "app")
    admin.must("""CREATE SCHEMA closed;
        CREATE TABLE closed.a (id serial, x int); CREATE TABLE closed.b (id int GENERATED ALWAYS AS IDENTITY, x int);
        CREATE VIEW a AS SELECT * FROM closed.a; CREATE VIEW b AS SELECT * FROM closed.b;
        CREATE VIEW c AS SELECT 'closed.a'::regclass::text AS name;
        CREATE TABLE d (x int); INSERT INTO d VALUES (1); ALTER TABLE d ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON d USING (tableoid <> 'closed.a'::regclass);
        GRANT ALL ON a, b, c, d TO app; GRANT USAGE ON ALL SEQUENCES IN SCHEMA closed TO app""")
    if args.control:
        admin.must("GRANT USAGE ON SCHEMA closed TO app")
    app = login(server, "app")
    return [app(sql) for sql in ["INSERT INTO a (x) VALUES (1)", "INSERT INTO b (x) VALUES (1)", "TABLE c", "TABLE d"]]


with Cluster() as cluster, Postgres() as postgres:
    theirs, ours = play(postgres), play(cluster)
    verdict(ours != theirs, f"Ledgerline {ours}, PostgreSQL {theirs}")
