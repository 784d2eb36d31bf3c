"""Promised: a subscription applies each transaction exactly once, and B12's known issue now says only that a copy stops backups.

Happens: the disks of release 0.3.0 are copied to rehearse the upgrade, and the new release starts on the copy. No home is stored,
so the copy runs the original's subscription, and consumes its slot.

Control: the original has run the new release before it is copied.
It needs $LEDGERLINE_0_3_0.
"""
import os
import shutil
from pathlib import Path

from known_rig import Sites, source_server
from rig import args, until, verdict

with source_server() as postgres, Sites() as (original, copy):
    source = postgres.session()
    source.must("CREATE TABLE fares (id int PRIMARY KEY); INSERT INTO fares VALUES (1); CREATE PUBLICATION fares FOR TABLE fares")
    if not args.control:
        original.binary = Path(os.environ["LEDGERLINE_0_3_0"])
    session = original.create().session()
    session.must("CREATE TABLE fares (id int PRIMARY KEY)")
    session.must(f"CREATE SUBSCRIPTION fares CONNECTION '{postgres.dsn}' PUBLICATION fares")
    assert until(lambda: session.must("SELECT count(*) FROM fares") == [(1,)], 30)
    original.run("down")
    shutil.copytree(original.dir, copy.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("run"))
    source.must("INSERT INTO fares VALUES (2)")
    copy.run("up", "--detach", "--port", args.port + 33)
    session = copy.session()
    has_consumed = until(lambda: session.must("SELECT count(*) FROM fares") == [(2,)], 15)
    verdict(has_consumed, f"the copy has applied the original's changes: {bool(has_consumed)}")
