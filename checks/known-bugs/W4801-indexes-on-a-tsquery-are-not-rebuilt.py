"""Promised (CHANGELOG.md): "The new writer rebuilds indexes ... on functions whose results this release mends."

The new stems also change what `to_tsquery` and its kin give, but their indexes are not rebuilt. So they miss old rows and admit duplicates.
The control runs REINDEX after the upgrade.
"""
import os

from backups_rig import Scratch
from rig import args, until, verdict

FUNCTIONS = ["to_tsvector", "to_tsquery", "plainto_tsquery", "phraseto_tsquery", "websearch_to_tsquery"]

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    sql = live.create().session()
    for name in FUNCTIONS:
        sql.must(f"CREATE TABLE by_{name} AS SELECT 'счёт'::text AS words; CREATE UNIQUE INDEX ON by_{name} ({name}('russian', words))")
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    sql = live.session()
    if args.control:
        for name in FUNCTIONS:
            sql.must(f"REINDEX TABLE by_{name}")
    until(lambda: live.call("verify").returncode == 0, 15, pause=1)
    admitted = [name for name in FUNCTIONS if sql(f"INSERT INTO by_{name} VALUES ('счёт')") == "ok"]
verdict(admitted, f"indexes that admitted a duplicate: {admitted}")
