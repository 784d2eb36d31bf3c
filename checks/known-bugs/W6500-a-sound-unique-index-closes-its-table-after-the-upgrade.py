"""Promised (CHANGELOG.md, docs/operations.md): "Volumes and archives of 0.2.0 open as they are", and in an upgrade "Commits go on".

Happens: a sound unique index calls a function that finds its helper through the database's `search_path`. The new writer checks the index without
that setting, gets 42883, and records it as failed. Every INSERT and UPDATE of the table then gets 55000, until an operator runs REINDEX.
In the control the function names its helper's schema. It needs $LEDGERLINE_0_2_0.
"""
import os
import time

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    live.create().session().must("CREATE SCHEMA app; ALTER DATABASE ledgerline SET search_path = app")
    live.session().must(f"""CREATE FUNCTION midnight(day int) RETURNS timestamptz IMMUTABLE RETURN make_timestamptz(2020, 1, day, 0, 0, 0, 'UTC');
        CREATE FUNCTION due(day int) RETURNS timestamptz IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN {'app.' if args.control else ''}midnight(day); END $$;
        CREATE TABLE charges (day int); CREATE UNIQUE INDEX ON charges (due(day)); INSERT INTO charges VALUES (1)""")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    time.sleep(3)
    answer, verified = live.session()("INSERT INTO charges VALUES (2)"), live.call("verify").returncode
verdict(answer != "ok", f"a new charge got {answer}; verify exits with {verified}")
