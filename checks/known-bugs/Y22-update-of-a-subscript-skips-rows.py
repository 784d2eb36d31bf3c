"""docs/security.md: "PostgreSQL 15 decides what a right allows".

`SET tags[1] = ...` and `SET doc['k'] = ...` count as reads of the column. So the SELECT policies are applied too, and
the UPDATE changes fewer rows than PostgreSQL's, with no error. With only UPDATE on the column it gets 42501.
Control: whole columns are assigned.
"""
from rig import Cluster, Postgres, Server, args, verdict
from rights_rig import login, make_roles


def play(server: Server) -> tuple[object, ...]:
    admin = server.session()
    make_roles(admin, "app")
    admin.must("""CREATE TABLE t (id int PRIMARY KEY, tags int[], doc jsonb); INSERT INTO t VALUES (1, '{0}', '{}'), (2, '{0}', '{}');
        CREATE TABLE u AS TABLE t; GRANT ALL ON t TO app; GRANT UPDATE ON u TO app; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY reads ON t FOR SELECT USING (id = 1); CREATE POLICY writes ON t FOR UPDATE USING (true)""")
    app = login(server, "app")
    change = """tags = '{5}', doc = '{"k": 5}'""" if args.control else "tags[1] = 5, doc['k'] = '5'"
    return app(f"UPDATE t SET {change}"), admin.must("SELECT id FROM t WHERE tags[1] = 5 ORDER BY 1"), app(f"UPDATE u SET {change}")


with Cluster() as cluster, Postgres() as postgres:
    theirs, ours = play(postgres), play(cluster)
    verdict(ours != theirs, f"(update, rows changed, update without SELECT): Ledgerline {ours}, PostgreSQL {theirs}")
