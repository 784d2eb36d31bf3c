"""docs/replication.md: `import --check` "lists what would be refused", and the import "returns once it has caught up".

The source has a table with FORCE ROW LEVEL SECURITY that an ordinary role owns. `--check` finds nothing. The import commits
the schema and makes its slot, and then its first copy fails for ever, since it is a COPY FROM as the table's owner.
So it does for a table whose owner has given up INSERT, and for one whose owner has no USAGE on its schema.
Control: the same three tables without those settings.
"""
from rig import Cluster, Postgres, args, verdict
from rights_rig import make_roles, run_import

with Cluster() as cluster, Postgres(wal_level="logical") as source:
    admin, tables = source.session(), ["forced", "frozen", "closed.t"]
    make_roles(admin, "app")
    admin.must("CREATE SCHEMA closed; GRANT USAGE ON SCHEMA closed TO app")
    for table in tables:
        admin.must(f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1), (2); ALTER TABLE {table} OWNER TO app")
    admin.must("ALTER TABLE forced ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON forced USING (id = 1)")
    if not args.control:
        admin.must("ALTER TABLE forced FORCE ROW LEVEL SECURITY; REVOKE INSERT ON frozen FROM app; REVOKE USAGE ON SCHEMA closed FROM app")
    status, said = run_import(cluster, source, "--check")
    if status and not args.control and all(table in said for table in tables):
        verdict(False, f"--check lists them: {said}")
    assert status == 0, said
    status, said = run_import(cluster, source)
    rows = {table: cluster.session().must(f"SELECT count(*) FROM {table}")[0][0] for table in tables}
    verdict(status != 0 or set(rows.values()) != {2}, f"--check passed; import exited with {status}, rows of 2: {rows}: ...{said[-230:]}")
