"""docs/security.md: "No role can act with rights that it was not given". `import --check` "lists what would be refused".

On PostgreSQL 16 and later a membership may be WITH INHERIT FALSE or SET FALSE. Import makes each a full one, and says
nothing, so the member reads the role's tables and becomes it, even if it is a superuser. An import that refuses such
a source passes. Control: the memberships have no options.
"""
import os

from rig import Cluster, Postgres, Server, args, verdict
from rights_rig import login, make_roles, run_import


def rights(server: Server) -> tuple[object, ...]:
    ops = login(server, "ops")
    return ops("SELECT * FROM salaries"), ops("SET ROLE dba; SHOW is_superuser")


with Cluster() as cluster, Postgres(bin=os.environ["PG18BIN"], wal_level="logical") as source:
    admin = source.session()
    make_roles(admin, "ops")
    options = "" if args.control else "WITH INHERIT FALSE, SET FALSE"
    admin.must(f"""CREATE ROLE payroll; CREATE ROLE dba SUPERUSER; GRANT payroll, dba TO ops {options};
        CREATE TABLE salaries (id int PRIMARY KEY); INSERT INTO salaries VALUES (1); GRANT SELECT ON salaries TO payroll""")
    theirs = rights(source)
    status, said = run_import(cluster, source)
    if status and not args.control and "ops" in said:
        verdict(False, f"refused: {said}")
    assert status == 0, said
    ours = rights(cluster)
    verdict(ours != theirs, f"(ops reads salaries, is a superuser after SET ROLE): source {theirs}, Ledgerline {ours}")
