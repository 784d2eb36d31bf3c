"""Promised (CHANGELOG.md, step 3; docs/verify.md): run `verify` after the upgrade, "and mend what it names". "The line gives the remedy."

Happens: for a generated column of 0.2.0 with a time in a `ROW`, the line says "set it again", which no statement can do.
The control has a default in its place, for which that remedy works. It needs $LEDGERLINE_0_2_0.
"""

import os

from backups_rig import Scratch
from rig import args, verdict

OLD_VALUE, NEW_VALUE = "ROW('2020-01-01', 1)", "ROW('2020-01-01 00:00+00', 1)"

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    rule = f"DEFAULT {OLD_VALUE}" if args.control else f"GENERATED ALWAYS AS ({OLD_VALUE}) STORED"
    live.create().session().must(f"CREATE TYPE term AS (since timestamptz, years int); CREATE TABLE loans (id int, term term {rule})")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    if "set it again" not in live.call("verify").said:
        verdict(False, "verify gives another remedy")
    answers = [live.session()(f"ALTER TABLE loans ALTER term SET {how} ({NEW_VALUE})") for how in ("DEFAULT", "EXPRESSION AS")]
    is_mended = live.call("verify").returncode == 0
verdict(not is_mended, f"SET DEFAULT and SET EXPRESSION got {answers}")
