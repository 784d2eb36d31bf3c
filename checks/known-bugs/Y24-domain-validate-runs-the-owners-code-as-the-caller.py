"""docs/security.md: `VALIDATE CONSTRAINT` runs as the owner, restricted, though "PostgreSQL runs them as the caller".

That is so for a table. `ALTER DOMAIN ... VALIDATE CONSTRAINT` by a superuser runs the tenant's check on the tenant's table
as the superuser, and the check changes a table that is closed to the tenant. Control: the same check is the table's.
"""
from rig import Cluster, args, verdict
from rights_rig import login, make_roles

with Cluster() as cluster:
    admin = cluster.session()
    make_roles(admin, "tenant")
    admin.must("CREATE SCHEMA tenant AUTHORIZATION tenant; CREATE TABLE vault (balance int); INSERT INTO vault VALUES (100)")
    subject = "TABLE tenant.t" if args.control else "DOMAIN tenant.d"
    login(cluster, "tenant").must(f"""CREATE DOMAIN d AS int; CREATE TABLE t (x d); INSERT INTO t VALUES (1);
        CREATE FUNCTION f() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN UPDATE public.vault SET balance = 0; RETURN true;
        EXCEPTION WHEN insufficient_privilege THEN RETURN true; END $$; ALTER {subject} ADD CONSTRAINT c CHECK (f()) NOT VALID""")
    admin.must(f"ALTER {subject} VALIDATE CONSTRAINT c")
    [(balance,)] = admin.must("SELECT balance FROM vault")
    verdict(balance != 100, f"the closed table's balance went from 100 to {balance}")
