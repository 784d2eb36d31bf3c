"""docs/replication.md: import "copies the roles, their settings and the schema, all or nothing".

A role with BYPASSRLS arrives without it, and nothing is said. Its reports then sum only the rows that the policies
show, and its UPDATEs miss the rest, with no error. Control: the role sees all rows by a policy instead.
"""
from rig import Answer, Cluster, Postgres, Server, args, verdict
from rights_rig import login, make_roles, run_import

with Cluster() as cluster, Postgres(wal_level="logical") as source:
    admin = source.session()
    make_roles(admin, "billing")
    admin.must("""CREATE TABLE payments (id int PRIMARY KEY, tenant int, amount int);
        INSERT INTO payments VALUES (1, 1, 10), (2, 2, 20), (3, 3, 30); GRANT ALL ON payments TO billing;
        ALTER TABLE payments ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON payments USING (tenant = 1)""")
    admin.must("CREATE POLICY every ON payments TO billing USING (true)" if args.control else "ALTER ROLE billing BYPASSRLS")
    def total(server: Server) -> Answer:
        return login(server, "billing")("SELECT sum(amount) FROM payments")
    theirs = total(source)
    for flags in [], ["--finish"]:
        status, said = run_import(cluster, source, *flags)
        assert status == 0, said
    ours = total(cluster)
    verdict(ours != theirs, f"billing's sum: source {theirs}, Ledgerline {ours}")
