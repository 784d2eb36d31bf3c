"""docs/operate/regions.md: a region that is forced to replace another skips beyond that one's margin too.

Instead a second standby that is forced while the source's archive is gone knows of no rival, and hands out the rival's ids.

The control keeps the archive.
"""
import time

from known_rig import Sites
from rig import args, verdict

PAY = "INSERT INTO payments DEFAULT VALUES RETURNING id"

with Sites(3) as (west, east, north):
    west.create().session().must("CREATE TABLE payments (id bigserial PRIMARY KEY)")
    east.follow(west)
    north.follow(west)
    time.sleep(2)
    west.kill()
    east.run("promote", "--accept-loss")
    lost = east.session().must(PAY)
    east.kill()
    if not args.control:
        west.archive.rename(west.archive.with_name("away"))
    north.run("promote", "--force")
    fresh = north.session().must(PAY)
    verdict(lost == fresh, f"the lost payment had the id {lost}, and the new one has {fresh}")
