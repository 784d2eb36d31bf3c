"""docs/security.md: "No role can act with rights that it was not given, and PostgreSQL 15 decides what a right allows."

A role with TRIGGER on a partitioned table alone puts its trigger on the partitions, which PostgreSQL refuses. And a role
with UPDATE on one partition alone takes ACCESS EXCLUSIVE on the parent, by LOCK TABLE of its partition, so that reads of
other partitions through the parent wait. Control: TRIGGER is granted on the partitions too, and the lock is ROW EXCLUSIVE.
"""
from rig import Cluster, Postgres, Server, args, verdict
from rights_rig import login, make_roles


def play(server: Server) -> tuple[object, ...]:
    admin = server.session()
    make_roles(admin, "tenant")
    admin.must(f"""CREATE SCHEMA tenant AUTHORIZATION tenant; CREATE TABLE p (id int) PARTITION BY LIST (id);
        CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2); INSERT INTO p VALUES (2);
        GRANT TRIGGER ON {'p, p1, p2' if args.control else 'p'} TO tenant; GRANT UPDATE ON p1 TO tenant""")
    tenant = login(server, "tenant")
    tenant.must("CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'")
    made = tenant("CREATE TRIGGER mine BEFORE INSERT ON p FOR EACH ROW EXECUTE FUNCTION f()")
    tenant.must(f"BEGIN; LOCK p1 IN {'ROW' if args.control else 'ACCESS'} EXCLUSIVE MODE")
    admin.must("SET statement_timeout = '3s'")
    return made, admin("SELECT id FROM p WHERE id = 2")


with Cluster() as cluster, Postgres() as postgres:
    theirs, ours = play(postgres), play(cluster)
    verdict(ours != theirs, f"(CREATE TRIGGER, a read of the other partition): Ledgerline {ours}, PostgreSQL {theirs}")
