"""Promised (CHANGELOG.md): "A volume of 0.1.0 opens as it is." docs/formats.md: a system relation "may gain columns anywhere, as stored views
are adjusted when they are loaded".

Happens: after the upgrade, a `BEGIN ATOMIC` routine whose `*` was bound to `information_schema.routines` fails, and so do a view and the refresh
of a materialized view over `pg_subscription`, one of whose columns has changed its type.
The control restarts on 0.1.0.
"""
import os

from backups_rig import Scratch
from rig import args, verdict

USES = ["SELECT note_routines()", "SELECT count(*) FROM skipping", "REFRESH MATERIALIZED VIEW subscriptions"]

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["OLD_LEDGERLINE"]
    sql = live.create().session()
    sql.must("CREATE TABLE seen AS SELECT * FROM information_schema.routines LIMIT 0")
    sql.must("CREATE FUNCTION note_routines() RETURNS int LANGUAGE sql BEGIN ATOMIC"
             " INSERT INTO seen SELECT * FROM information_schema.routines WHERE routine_schema = 'public'; SELECT 1; END")
    sql.must("CREATE VIEW skipping AS SELECT subname FROM pg_subscription WHERE length(subskiplsn) > 3")
    sql.must("CREATE MATERIALIZED VIEW subscriptions AS SELECT * FROM pg_subscription")
    before = [sql.must(use) for use in USES]
    live.down()
    live.binary = live.binary if args.control else args.binary
    assert live.up().returncode == 0
    after = [live.session()(use) for use in USES]
    verdict(after != before, f"before {before}, after {after}; verify exits with {live.call('verify').returncode}")
