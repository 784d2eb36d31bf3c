"""Promised: `import --check` "lists what would be refused", and the next call moves the database in. Only a value past a limit
shows later (docs/replication.md).

Happens: --check says that nothing would be refused. The import commits the schema, makes a slot on the source, and then never
copies a table that has FORCE ROW LEVEL SECURITY (0A000), one whose owner has given up INSERT, or one in a schema that its owner
may not use (42501). The first copy runs COPY as the table's owner. The source's log piles up meanwhile.

Control: the same tables without those three statements.
"""
from rig import Cluster, args, verdict
from streams_rig import last_error, run_import, source

TRIGGERS = dict(forced="ALTER TABLE s.t FORCE ROW LEVEL SECURITY", frozen="REVOKE INSERT ON s.t FROM app", hidden="REVOKE USAGE ON SCHEMA s FROM app")
with Cluster() as cluster, source() as postgres:
    postgres.session().must("CREATE ROLE app")
    stuck = {}
    for name, trigger in TRIGGERS.items():
        for server in cluster, postgres:
            server.session().must(f"CREATE DATABASE {name}")
        postgres.session(dbname=name).must(f"""CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO app;
            CREATE TABLE s.t (id int PRIMARY KEY, tenant text); INSERT INTO s.t VALUES (1, 'a'); ALTER TABLE s.t OWNER TO app;
            ALTER TABLE s.t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON s.t USING (tenant = current_setting('app.tenant', true));
            {'' if args.control else trigger}""")
        dsn = f"{postgres.dsn} dbname={name}"
        if run_import(cluster, postgres, "--database", name, "--check", dsn=dsn)[0] == 0:
            if run_import(cluster, postgres, "--database", name, dsn=dsn, seconds=15)[0] != 0:
                stuck[name] = str(last_error(cluster.session(dbname=name)))[:70]
    verdict(stuck, f"passed --check and cannot be copied: {stuck}")
