"""Promised (CHANGELOG.md): the new writer rebuilds the indexes on functions whose results this release mends.

Happens: this release makes a volume, and 0.2.0 opens it and writes. Back on this release no index is doubted or rebuilt,
so a search misses its row, and a duplicate commits. In the control 0.2.0 makes the volume. It needs $LEDGERLINE_0_2_0.
"""
import os
import time

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch:
    live, earlier = scratch.site("live"), os.environ["LEDGERLINE_0_2_0"]
    live.binary = earlier if args.control else args.binary
    live.create().session().must("CREATE TABLE first ()")
    live.down()
    live.binary = earlier
    assert live.up().returncode == 0
    live.session().must("""CREATE FUNCTION due(year int) RETURNS timestamptz IMMUTABLE RETURN make_timestamptz(year, 1, 1, 0, 0, 0, '+0100');
        CREATE TABLE fees (year int); CREATE UNIQUE INDEX ON fees (due(year)); INSERT INTO fees SELECT generate_series(2000, 4000); ANALYZE fees""")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    time.sleep(3)
    sql = live.session()
    found, duplicate = sql.must("SELECT year FROM fees WHERE due(year) = due(2020)"), sql("INSERT INTO fees VALUES (2020)")
verdict((found, duplicate) != ([(2020,)], "23505"), f"the search found {found}, and a duplicate got {duplicate}")
