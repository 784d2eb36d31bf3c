"""Promised (docs/sql.md): an answer that PostgreSQL's manual allows, or `0A000`.

`COMMENT ON TYPE` of a table's row type, or of a built-in type, gets `42809` where PostgreSQL succeeds. The control names a composite type.
"""
from rig import Cluster, Postgres, args, verdict

with Cluster(replicas=0, groups=1) as cluster, Postgres() as postgres:
    answers = []
    for session in (cluster.session(), postgres.session()):
        session.must("CREATE TYPE fee AS (cents int)" if args.control else "CREATE TABLE fee (cents int)")
        answers.append(session("COMMENT ON TYPE fee IS 'one charge'"))
ours, theirs = answers
verdict(ours not in (theirs, "0A000"), f"Ledgerline gives {ours}, and PostgreSQL {theirs}")
