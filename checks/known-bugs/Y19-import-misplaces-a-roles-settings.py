"""docs/replication.md: import "copies the roles, their settings and the schema, all or nothing".

Two databases of one server are imported, each into its own. The role has `ALTER ROLE app IN DATABASE ... SET app.tenant`
for each, which the policies read. The first import stores its value for all databases, and the second stores none,
since the role is there already. So in the second database the role sees another tenant's rows.
Control: the values are set on the databases.
"""
from rig import Answer, Cluster, Postgres, Server, args, verdict
from rights_rig import login, make_roles, run_import

with Cluster() as cluster, Postgres(wal_level="logical") as source:
    admin, theirs = source.session(), {}
    make_roles(admin, "app")
    def seen(server: Server, name: str) -> Answer:
        return login(server, "app", dbname=name)("SELECT tenant FROM payments")
    for tenant, name in enumerate(["east", "west"], 1):
        admin.must(f"CREATE DATABASE {name}")
        admin.must(f"ALTER {'' if args.control else 'ROLE app IN'} DATABASE {name} SET app.tenant = {tenant}")
        source.session(dbname=name).must("""CREATE TABLE payments (tenant int PRIMARY KEY); INSERT INTO payments VALUES (1), (2);
            GRANT SELECT ON payments TO app; ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON payments USING (tenant = current_setting('app.tenant')::int)""")
        theirs[name] = seen(source, name)
    for name in theirs:
        cluster.session().must(f"CREATE DATABASE {name}")
        status, said = run_import(cluster, source, "--database", name, dsn=source.dsn.replace("dbname=postgres", f"dbname={name}"))
        assert status == 0, said
    ours = {name: seen(cluster, name) for name in theirs}
    verdict(ours != theirs, f"the tenants that app sees: source {theirs}, Ledgerline {ours}")
