"""Promised (docs/sql.md): a unique index admits no duplicate, and a query finds committed rows, as in PostgreSQL.

Happens, on a volume that was never upgraded: an index's function reads the time zone, which the database sets for every session. Each new writer
compares the index with its table in UTC, and rebuilds it so. After a restart a search misses the row, and its duplicate is committed.
The control does not restart.
"""
import time

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch:
    live = scratch.site("live").create()
    live.session().must("ALTER DATABASE ledgerline SET timezone = 'Asia/Tokyo'")
    live.session().must("""CREATE FUNCTION due(year int) RETURNS timestamptz IMMUTABLE LANGUAGE sql AS 'SELECT make_timestamptz(year, 1, 1, 0, 0, 0)';
        CREATE TABLE fees (year int); CREATE UNIQUE INDEX ON fees (due(year)); INSERT INTO fees SELECT generate_series(2000, 4000); ANALYZE fees""")
    if not args.control:
        live.down()
        assert live.up().returncode == 0
    time.sleep(3)
    sql = live.session()
    found, duplicate = sql.must("SELECT year FROM fees WHERE due(year) = due(2020)"), sql("INSERT INTO fees VALUES (2020)")
verdict((found, duplicate) != ([(2020,)], "23505"), f"the search found {found}, and a duplicate got {duplicate}")
