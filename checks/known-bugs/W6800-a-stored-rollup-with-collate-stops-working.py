"""Promised (docs/formats.md): a later release opens stored data unchanged.

A view and a bound body of 0.2.0 that group by `ROLLUP (lower(name) COLLATE "C")` and read `lower(name)` get `42803` after the upgrade.
`verify` names only the view. The control has no `COLLATE`. It needs $LEDGERLINE_0_2_0.
"""

import os

from backups_rig import Scratch
from rig import args, verdict

KEY = "lower(name)" if args.control else 'lower(name) COLLATE "C"'
QUERY = f"SELECT lower(name), sum(cents) FROM fees GROUP BY ROLLUP ({KEY})"
READS = ("SELECT * FROM totals ORDER BY 1", "SELECT * FROM report() ORDER BY 1")

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    session = live.create().session()
    session.must(f"CREATE TABLE fees (name text, cents int); INSERT INTO fees VALUES ('Card', 5); CREATE VIEW totals AS {QUERY}")
    session.must(f"CREATE FUNCTION report() RETURNS TABLE (name text, cents bigint) BEGIN ATOMIC {QUERY}; END")
    before = [session.must(sql) for sql in READS]
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    after = [live.session()(sql) for sql in READS]
    said = live.call("verify").said
verdict(after != before, f"the view and the function gave {before}, and now {after}; verify names the function: {'report' in said}")
