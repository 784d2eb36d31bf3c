"""Promised: "Change them on both sides, and repeat step 3 after each migration" (docs/operate/migrate.md). Release 0.3.0 then moves.

Happens: the same text runs on both sides, and `--finish` says to "make the two alike", which they are:
1. a unique index on `AT TIME ZONE` or `trim`, also one that release 0.3.0 has copied,
2. `DEFAULT NULL` on a column with a length or a precision,
3. through a managed login, a view of a role that the login cannot become.

Control: the migration runs before the copy.
"""
from connectors_rig import Move, server
from rig import Cluster, args, verdict

MIGRATION = """SET ROLE master;
    CREATE UNIQUE INDEX one_a_day ON rides (rider, ((began AT TIME ZONE 'UTC')::date));
    CREATE UNIQUE INDEX one_code ON rides (trim(code));
    ALTER TABLE rides ADD tip numeric(8, 2) DEFAULT NULL, ADD note varchar(80) DEFAULT NULL;
    SET ROLE analyst; CREATE VIEW promoted AS SELECT id FROM rides WHERE code IN ('a', 'b')"""

with Cluster(replicas=0) as cluster, server() as postgres:
    move = Move(cluster, postgres, managed=True)
    postgres.session().must("CREATE ROLE analyst")
    move.source().must("""CREATE TABLE rides (id int PRIMARY KEY, rider int, began timestamptz, code varchar(9));
        GRANT SELECT ON rides TO analyst; GRANT CREATE ON SCHEMA public TO analyst""")
    if not args.control:
        move.must()
        move.ledgerline().must(MIGRATION)
    postgres.session(dbname="shop").must(MIGRATION)
    move.must()
    code, said = move.run("--finish")
    print(said)
    verdict(code != 0, f"--finish refuses {[line.split(':')[0] for line in said.splitlines() if 'make the two alike' in line]}")
