"""Promised (docs/sql.md): a unique index admits no duplicate, and a query finds committed rows.

Happens, after an upgrade: a superuser's table is in a database that another role owns. Its outdated index's function needs the database's
`search_path`, which the rebuild does not take. After that 42883 the index is used as it is: a search misses its row, and a duplicate commits.
In the control the superuser owns the database. It needs $LEDGERLINE_0_2_0.
"""
import os
import time

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    live.create().session().must("CREATE SCHEMA app; ALTER DATABASE ledgerline SET search_path = app; CREATE ROLE app")
    if not args.control:
        live.session().must("ALTER DATABASE ledgerline OWNER TO app")
    live.session().must("""CREATE FUNCTION new_year(year int) RETURNS timestamptz IMMUTABLE RETURN make_timestamptz(year, 1, 1, 0, 0, 0, '+0100');
        CREATE FUNCTION due(year int) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN new_year(year); END $$;
        CREATE TABLE fees (year int); CREATE UNIQUE INDEX ON fees (due(year)); INSERT INTO fees SELECT generate_series(2000, 4000); ANALYZE fees""")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    time.sleep(3)
    sql, verified = live.session(), live.call("verify").returncode
    found, duplicate = sql.must("SELECT year FROM fees WHERE due(year) = due(2020)"), sql("INSERT INTO fees VALUES (2020)")
verdict(found != [(2020,)] or duplicate == "ok", f"the search found {found}, and a duplicate got {duplicate}; verify had exited with {verified}")
