"""A copy of a cluster's disks that keeps the original's keys runs the original's subscription, and so consumes its slot.

With --control the copy is given new keys, as the manual asks.
"""

import shutil

from known_rig import Sites, source_server
from rig import args, until, verdict

with source_server() as postgres, Sites() as (original, copy):
    source = postgres.session()
    source.must("CREATE TABLE fares (id int PRIMARY KEY); INSERT INTO fares VALUES (1); CREATE PUBLICATION fares FOR TABLE fares")
    session = original.create().session()
    session.must("CREATE TABLE fares (id int PRIMARY KEY)")
    session.must(f"CREATE SUBSCRIPTION fares CONNECTION '{postgres.dsn}' PUBLICATION fares")
    assert until(lambda: session.must("SELECT count(*) FROM fares") == [(1,)], 30)
    original.run("down")
    shutil.copytree(original.dir, copy.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("run"))
    if args.control:
        for key in [*copy.dir.glob("secrets/ca.*"), *copy.dir.glob("secrets/node.*")]:
            key.unlink()
    source.must("INSERT INTO fares VALUES (2)")
    copy.run("up", "--detach", "--port", args.port + 33)
    session = copy.session()
    has_consumed = until(lambda: session.must("SELECT count(*) FROM fares") == [(2,)], 15)
    verdict(has_consumed, f"the copy has applied the original's changes: {bool(has_consumed)}")
