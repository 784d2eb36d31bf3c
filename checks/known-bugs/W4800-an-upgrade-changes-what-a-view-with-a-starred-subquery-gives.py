"""Promised (CHANGELOG.md): volumes of 0.2.0 are upgraded in place, so a view gives what it gave.

A stored `(SELECT * FROM fee)` was called `?column?`, and takes the name `cents` after the upgrade. One view then sorts by it and gives another row,
and another cannot be read. The control gives the subquery an alias.
"""
import os

from backups_rig import Scratch
from rig import args, verdict

FEE = "(SELECT * FROM fee)" + " AS fee" * args.control
VIEWS = {"largest": f"SELECT id, {FEE} FROM pay ORDER BY cents DESC, id LIMIT 1", "listed": f"SELECT cents, {FEE} FROM pay ORDER BY cents"}

with Scratch() as scratch:
    live = scratch.site("live")
    live.binary = os.environ["LEDGERLINE_0_2_0"]
    sql = live.create().session()
    sql.must("CREATE TABLE pay (id int, cents int); INSERT INTO pay VALUES (1, 10), (2, 30); CREATE TABLE fee AS SELECT 7 AS cents")
    for name, query in VIEWS.items():
        sql.must(f"CREATE VIEW {name} AS {query}")
    before = [sql.must(f"TABLE {name}") for name in VIEWS]
    live.down()
    live.binary = args.binary
    assert live.up().returncode == 0
    after = [live.session()(f"TABLE {name}") for name in VIEWS]
verdict(after != before, f"before the upgrade {before}, after it {after}")
