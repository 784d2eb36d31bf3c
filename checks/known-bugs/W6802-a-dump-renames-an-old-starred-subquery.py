"""Promised (docs/sql.md): a dump restores. `verify` names a definition whose dump would not (docs/verify.md).

In a view or a bound body of 0.2.0, an unnamed `(SELECT * FROM fee)` is `?column?`. The dump does not say so. Restored, they give
JSON with another key, and a view that reads "?column?" fails. The control has an alias. It needs $LEDGERLINE_0_2_0.
"""

import os

from backups_rig import Scratch
from rig import args, finish, verdict

ROWS = "(SELECT (SELECT * FROM fee)" + (' AS "?column?"' if args.control else "") + ") s"
READS = ("SELECT * FROM quote()", "SELECT * FROM quotes", "SELECT * FROM fees")

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    live.create().session().must(
        f"""CREATE TABLE fee (cents int); INSERT INTO fee VALUES (5);
        CREATE FUNCTION quote() RETURNS jsonb RETURN (SELECT to_jsonb(s) FROM {ROWS});
        CREATE VIEW quotes AS SELECT to_jsonb(s) FROM {ROWS};
        CREATE VIEW fees AS SELECT "?column?" AS cents FROM {ROWS}"""
    )
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    session, dsn, dump = live.session(), live.status()["dsn"], f"{scratch.dir}/dump.sql"
    before, checked = [session.must(sql) for sql in READS], live.call("verify").returncode
    assert finish(["pg_dump", "-f", dump, dsn], 60).returncode == 0
    session.must("DROP TABLE fee CASCADE")
    finish(["psql", "-X", "-f", dump, dsn], 60)
    after = [session(sql) for sql in READS]
verdict(after != before and checked == 0, f"they gave {before}, and once restored {after}; verify exited with {checked}")
