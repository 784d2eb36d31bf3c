"""docs/operate/upgrade.md: a running cluster of 0.3.0 moves to this release, and "commits go on throughout".

Under 0.3.0, production moves from west to east. West is later forced to write, which that release's manual says does not stop east,
and is then shut down for good. East goes on as the only region. When it is upgraded, it reads the old resumption in west's archive,
and stops. No region takes commits.

The control shuts west down without forcing it. LEDGERLINE_0_3_0 names the old program.
"""
import os
import time

from known_rig import Sites
from rig import args, verdict

with Sites() as (west, east):
    west.binary = east.binary = os.environ["LEDGERLINE_0_3_0"]
    west.create().session().must("CREATE TABLE payments (id serial)")
    east.follow(west)
    east.run("promote", "--planned")
    time.sleep(3)
    if not args.control:
        west.run("promote", "--force")
    time.sleep(4)
    west.down()
    time.sleep(4)
    east.session().must("INSERT INTO payments DEFAULT VALUES")

    east.down()
    east.binary = args.binary
    east.up()
    time.sleep(8)
    write = east.session()("INSERT INTO payments DEFAULT VALUES")
    verdict(write != "ok", f"after the upgrade a write gives {write}, and east is {east.region()['summary']!r}")
