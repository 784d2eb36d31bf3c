"""Promised (docs/sql.md): a unique index admits no duplicate, and a query finds committed rows.

Happens, after an upgrade: an index's function reads the time zone, which is UTC for every client that writes. The table's owner, who never
writes, has a zone of its own. The new writer rebuilds the sound index in that zone, so a search misses its row, and a duplicate commits.
In the control the owner has no setting. It needs $LEDGERLINE_0_2_0.
"""
import os
import time

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    sql = live.create().session()
    sql.must("CREATE ROLE admin" + ("" if args.control else "; ALTER ROLE admin SET timezone = 'Asia/Tokyo'"))
    sql.must("""CREATE FUNCTION due(year int) RETURNS timestamptz IMMUTABLE LANGUAGE sql AS 'SELECT make_timestamptz(year, 1, 1, 0, 0, 0)';
        CREATE TABLE fees (year int); CREATE UNIQUE INDEX ON fees (due(year)); ALTER TABLE fees OWNER TO admin;
        INSERT INTO fees SELECT generate_series(2000, 4000); ANALYZE fees""")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    time.sleep(3)
    sql = live.session()
    found, duplicate = sql.must("SELECT year FROM fees WHERE due(year) = due(2020)"), sql("INSERT INTO fees VALUES (2020)")
verdict((found, duplicate) != ([(2020,)], "23505"), f"the search found {found}, and a duplicate got {duplicate}")
