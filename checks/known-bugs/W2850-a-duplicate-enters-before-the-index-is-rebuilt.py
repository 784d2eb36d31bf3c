"""Promised (CHANGELOG.md): "Volumes and archives of 0.2.0 open as they are", so a unique index stays unique.

An index of 0.2.0 is on a function whose result has since been mended. A duplicate that comes straight after the upgrade is committed,
since the new writer has not yet rebuilt the index. The control waits until `verify` passes.
"""
import os

from backups_rig import Scratch
from rig import args, until, verdict

ROWS = 100_000

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    live.create().session().must(f"""CREATE FUNCTION due(n int) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN make_timestamptz(2020, 1, 1, 0, 0, 0, '+0100') + n * interval '1 second'; END $$;
        CREATE TABLE slots (n int); CREATE UNIQUE INDEX ON slots (due(n)); INSERT INTO slots SELECT generate_series(1, {ROWS})""")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    if args.control:
        assert until(lambda: live.call("verify").returncode == 0, 90, pause=5)
    duplicate = live.session()(f"INSERT INTO slots VALUES ({ROWS})")
    assert duplicate in ("ok", "23505"), duplicate
verdict(duplicate == "ok", f"the duplicate got {duplicate}")
