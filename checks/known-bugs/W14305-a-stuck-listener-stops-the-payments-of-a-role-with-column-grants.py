"""Promised: one client's statement does not stop the others (docs/reference/limits.md), and only "A role that can write to no
table gets `54000`" (docs/develop/transactions.md).

Happens: a role with no rights listens, and sits in a transaction. Each payment that notifies is then rolled back with 54000, if
its role writes through a grant on columns, or on a view. Release 0.3.0 ends the listener instead.

Control: the roles have UPDATE on the whole table.
"""
from rig import Cluster, args, verdict

with Cluster(client_memory_mb=64, replicas=0) as cluster:
    root = cluster.session()
    root.must("""CREATE TABLE accounts (id int PRIMARY KEY, cents int); INSERT INTO accounts VALUES (1, 0);
        CREATE VIEW balances AS TABLE accounts; GRANT SELECT ON accounts, balances TO PUBLIC; CREATE ROLE guest LOGIN PASSWORD 'pw'""")
    refused = {}
    for role, grant, table in ("by_column", "(cents) ON accounts", "accounts"), ("by_view", "ON balances", "balances"):
        root.must(f"CREATE ROLE {role} LOGIN PASSWORD 'pw'; GRANT UPDATE {grant} TO {role}")
        if args.control:
            root.must(f"GRANT UPDATE ON accounts TO {role}")
        guest, payer = cluster.session(user="guest", password="pw"), cluster.session(user=role, password="pw")
        guest.must("LISTEN paid")
        guest.must("BEGIN")
        payment = f"BEGIN; UPDATE {table} SET cents = cents + 1; SELECT pg_notify('paid', repeat('x', 7000)); COMMIT"
        refused[role] = [payer(payment) for _ in range(600)].count("54000")
        guest.link.close()
    verdict(any(refused.values()), f"of 600 payments each, these were refused: {refused}")
