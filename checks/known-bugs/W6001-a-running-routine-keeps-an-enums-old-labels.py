"""docs/promises.md: "An answer that PostgreSQL's manual allows, or 0A000".

A routine waits for a migration's advisory lock, and then assigns a label to a variable. If the migration has given that name to a new label,
the routine stores the old one. If it has only added the label, the routine gets 22P02. The control reads a table after the wait.
"""
from ledger_rig import SMALL, Background
from rig import Cluster, Postgres, Server, args, verdict

REUSE = "ALTER TYPE status RENAME VALUE 'paid' TO 'authorized'; ALTER TYPE status ADD VALUE 'paid'"
ADD = "ALTER TYPE status ADD VALUE 'refunded'"


def play(server: Server) -> list[object]:
    admin, payer, answers = server.session(), server.session(), list[object]()
    admin.must("CREATE TYPE status AS ENUM ('paid'); CREATE TABLE payments (meant text, state status)")
    for change, label in (REUSE, "paid"), (ADD, "refunded"):
        admin.must("SELECT pg_advisory_lock(1)")
        routine = Background(payer, f"""DO $$ DECLARE state status; BEGIN
            PERFORM pg_advisory_xact_lock(1); {'PERFORM FROM payments;' if args.control else ''}
            state := '{label}'; INSERT INTO payments VALUES ('{label}', state); END $$""")
        admin.must(change)
        admin.must("SELECT pg_advisory_unlock(1)")
        answers.append(routine.wait())
    return [*answers, admin("SELECT meant, state::text FROM payments ORDER BY 1")]


with Postgres() as postgres:
    expected = play(postgres)
with Cluster(**SMALL) as cluster:
    got = play(cluster)
verdict(got != expected, f"got {got}; PostgreSQL: {expected}")
