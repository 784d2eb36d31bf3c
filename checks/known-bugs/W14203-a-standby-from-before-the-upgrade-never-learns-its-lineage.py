"""docs/operate/regions.md: "A region also watches the archives of all the regions before its source. So `promote --force`, on any
earlier region or on another standby, stops the region that takes commits". 0.3.0 is excepted only if it made more than one of the moves.

Under 0.3.0, production moves once, from west to east, and north is made a standby of east. All three are upgraded, the standby first.
East is lost, and north takes over. West is then forced. Both take commits for good, with every archive in reach.

In the control north is made after the upgrade. LEDGERLINE_0_3_0 names the old program.
"""
import os
import time

from known_rig import Sites
from rig import args, verdict

with Sites(3) as (west, east, north):
    west.binary = east.binary = north.binary = os.environ["LEDGERLINE_0_3_0"]
    west.create().session().must("CREATE TABLE payments (id serial)")
    east.follow(west)
    east.run("promote", "--planned")
    time.sleep(3)
    if not args.control:
        north.follow(east)
    for region in north, east, west:
        region.binary = args.binary
        if region.dir.exists():
            region.down()
            region.up()
    time.sleep(3)
    if args.control:
        north.follow(east)
    east.session().must("INSERT INTO payments DEFAULT VALUES")
    time.sleep(3)

    east.kill()
    north.run("promote", "--accept-loss")
    west.run("promote", "--force")
    time.sleep(15)
    writes = {region.dir.name: region.session()("INSERT INTO payments DEFAULT VALUES") for region in (west, north)}
    verdict(set(writes.values()) == {"ok"}, f"15 s after the force, writes give {writes}")
