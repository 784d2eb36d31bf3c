r"""Promised: `C.UTF-8` is "sure to give the same answers" after a move, and any other change of locale is refused until it is
accepted (docs/operate/migrate.md).

Happens: PostgreSQL 17 and 18 have a second `C.UTF-8`, of the provider `builtin`, with other classes of characters than glibc's.
The import takes it for Ledgerline's without a word. A no-break space is then no longer `\s`, so a unique index on an account
number without its spaces admits a duplicate.

Control: the source has glibc's C.UTF-8, where both sides agree.
It needs $PG18BIN.
"""
from connectors_rig import Move, last, server
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster, server(18) as postgres:
    ours = "TEMPLATE template0 LOCALE 'C.UTF-8'"
    move = Move(cluster, postgres, theirs=ours + ("" if args.control else " LOCALE_PROVIDER builtin"), ours=ours)
    there = move.source()
    there.must(r"""CREATE TABLE payees (id int PRIMARY KEY, iban text); CREATE UNIQUE INDEX ON payees (regexp_replace(iban, '\s', '', 'g'));
        INSERT INTO payees VALUES (1, 'DE89 3704 0044')""")
    twin = "BEGIN; INSERT INTO payees VALUES (2, 'DE89\u00a03704\u00a00044'); ROLLBACK"
    theirs = there(twin)
    there("ROLLBACK")
    code, said = move.run()
    if code:
        assert "locale" in said, said
        verdict(False, f"refused: {last(said)}")
    move.must("--finish")
    answer = move.ledgerline()(twin)
    verdict(answer != theirs, f"the same number with no-break spaces: the source answers {theirs}, and Ledgerline {answer}")
