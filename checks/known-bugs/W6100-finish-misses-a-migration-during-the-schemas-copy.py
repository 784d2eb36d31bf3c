"""Promised: `--finish` stops if a routine or a policy was changed on the source alone (docs/replication.md).

Happens: a migration that commits on the source while the schema is being copied is in neither the copy nor any comparison.
After the move, a fee is computed by the old function, and a role reads the rows that the new policy hides.

Control: the migration commits after the copy, and `--finish` refuses.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, outcome, run_import, source, start_import, until

with Cluster(replicas=0) as cluster, source() as postgres:
    there, migration, here = postgres.session(), postgres.session(), cluster.session()
    there.must("""CREATE ROLE clerk; CREATE TABLE rides (id int PRIMARY KEY, is_secret bool); INSERT INTO rides VALUES (1, false), (2, true);
        GRANT SELECT ON rides TO clerk; ALTER TABLE rides ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON rides USING (true);
        CREATE FUNCTION fee(fare int) RETURNS int LANGUAGE sql AS 'SELECT fare / 10'""")
    change = """BEGIN; ALTER POLICY shown ON rides USING (NOT is_secret);
        CREATE OR REPLACE FUNCTION fee(fare int) RETURNS int LANGUAGE sql AS 'SELECT fare / 5'"""
    if args.control:
        must_import(cluster, postgres)
        migration.must(f"{change}; COMMIT")
    else:
        migration.must(change)
        importing = start_import(cluster, postgres)
        assert until(lambda: there.must("SELECT 1 FROM pg_stat_activity WHERE application_name = 'pg_dump' AND wait_event_type = 'Lock'"))
        migration.must("COMMIT")
        outcome(importing)
    ask = "SET ROLE clerk; SELECT fee(100), count(*) FROM rides"
    theirs = there.must(ask)
    code, said = run_import(cluster, postgres, "--finish")
    ours = here(ask)
verdict(code == 0 and ours != theirs, f"the fee and the visible rows were {theirs}, and are {ours}; --finish gave {code}: {said}")
