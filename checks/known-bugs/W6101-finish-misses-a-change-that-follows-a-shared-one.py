"""Promised: `--finish` stops if a policy, a constraint or a column was changed on the source alone (docs/replication.md).

Happens: once a column has been renamed on both sides, as the guide says to do, a policy that names it is no longer compared.
After the move, a role reads the rows that the source hid from it.

Control: the column is not renamed, and `--finish` refuses.
"""
from rig import Cluster, args, verdict
from streams_rig import must_import, run_import, source

with Cluster(replicas=0) as cluster, source() as postgres:
    there, here = postgres.session(), cluster.session()
    there.must("""CREATE ROLE clerk; CREATE TABLE rides (id int PRIMARY KEY, level int); INSERT INTO rides VALUES (1, 1), (2, 5);
        GRANT SELECT ON rides TO clerk; ALTER TABLE rides ENABLE ROW LEVEL SECURITY; CREATE POLICY shown ON rides USING (level < 9)""")
    must_import(cluster, postgres)
    column = "level" if args.control else "secrecy"
    if not args.control:
        for side in there, here:
            side.must("ALTER TABLE rides RENAME level TO secrecy")
    must_import(cluster, postgres)
    there.must(f"ALTER POLICY shown ON rides USING ({column} < 2)")
    ask = "SET ROLE clerk; SELECT id FROM rides ORDER BY id"
    theirs = there.must(ask)
    code, said = run_import(cluster, postgres, "--finish")
    ours = here(ask)
verdict(code == 0 and ours != theirs, f"the role saw {theirs}, and sees {ours}; --finish gave {code}: {said}")
