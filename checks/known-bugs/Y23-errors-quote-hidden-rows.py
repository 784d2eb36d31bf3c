"""docs/security.md: "Errors' details ... leave hidden rows out". A key may only tell "that one exists".

A tenant deletes a parent, and ON DELETE SET NULL fails on another tenant's child: the error quotes that whole hidden row.
(PostgreSQL 15 does too.) And a failed unique index quotes a key that FORCE ROW LEVEL SECURITY hides from the owner, where
PostgreSQL says "Duplicate keys exist". Control: the key is ON DELETE RESTRICT, and the index is not unique.
"""
from rig import Cluster, args, verdict
from rights_rig import error_of, login, make_roles

with Cluster() as cluster:
    admin = cluster.session()
    make_roles(admin, "tenant", "keeper")
    action, unique = ("RESTRICT", "") if args.control else ("SET NULL", "UNIQUE")
    admin.must(f"""CREATE TABLE plans (id int PRIMARY KEY); INSERT INTO plans VALUES (1); GRANT ALL ON plans TO tenant;
        CREATE TABLE cards (plan int NOT NULL REFERENCES plans ON DELETE {action}, tenant text, number text);
        INSERT INTO cards VALUES (1, 'other', 'hidden-4111'), (1, 'other', 'hidden-4111');
        ALTER TABLE cards ENABLE ROW LEVEL SECURITY, OWNER TO keeper; CREATE POLICY own ON cards USING (tenant = current_user)""")
    errors = [error_of(login(cluster, "tenant"), "DELETE FROM plans")]
    admin.must("ALTER TABLE cards FORCE ROW LEVEL SECURITY")
    errors.append(error_of(login(cluster, "keeper"), "SELECT 1 / (1 - sign(count(*))::int) FROM cards"))
    assert errors.pop() is None
    admin.must("GRANT CREATE ON SCHEMA public TO keeper")
    errors.append(error_of(login(cluster, "keeper"), f"CREATE {unique} INDEX ON cards (number)"))
    leaks = [error for error in errors if error and "hidden-4111" in error]
    verdict(bool(leaks), f"errors that quote a hidden value: {leaks}")
