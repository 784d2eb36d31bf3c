"""Promised (CHANGELOG.md): "The new writer rebuilds indexes ... on functions whose results this release mends."

It never rebuilds one whose function reaches the mended value through a view or an aggregate, or the JSON of an xid8 through a second
function. So those unique indexes admit duplicates for good. The control runs REINDEX after the upgrade.
"""
import os

from backups_rig import Scratch
from rig import args, until, verdict

MENDED = "make_timestamptz(2020, 1, 1, 0, 0, 0, '+0100')"
KEYS = {
    "direct": f"extract(epoch FROM {MENDED}) + n",
    "by_view": "(SELECT extract(epoch FROM moment) FROM opening) + n",
    "by_aggregate": "(SELECT latest(x) FROM (VALUES (n)) v (x))",
    "by_function": "id_as_json(n)",
}

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    sql = live.create().session()
    sql.must(f"""CREATE VIEW opening AS SELECT {MENDED} AS moment;
        CREATE FUNCTION step(numeric, int) RETURNS numeric IMMUTABLE LANGUAGE sql AS $$ SELECT extract(epoch FROM {MENDED}) + $2 $$;
        CREATE AGGREGATE latest(int) (sfunc = step, stype = numeric);
        CREATE FUNCTION id_as_json(int) RETURNS jsonb IMMUTABLE LANGUAGE sql AS 'SELECT to_jsonb($1::text::xid8)'""")
    for table, key in KEYS.items():
        sql.must(f"""CREATE FUNCTION key_{table}(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN ({key})::text; END $$;
            CREATE TABLE {table} (n int); CREATE UNIQUE INDEX ON {table} (key_{table}(n)); INSERT INTO {table} VALUES (1)""")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    sql = live.session()
    assert until(lambda: sql.must("SELECT n FROM direct WHERE key_direct(n) = key_direct(1)"), 60)
    if args.control:
        for table in KEYS:
            sql.must(f"REINDEX TABLE {table}")
    until(lambda: live.call("verify").returncode == 0, 15, pause=1)
    admitted = [table for table in KEYS if sql(f"INSERT INTO {table} VALUES (1)") == "ok"]
verdict(admitted, f"tables that admitted a duplicate: {admitted}")
