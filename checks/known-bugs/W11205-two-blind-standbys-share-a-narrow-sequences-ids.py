"""docs/operate/regions.md: a region that is forced to replace another, or cannot tell whether it does, skips beyond that one's margin.

Instead two standbys that are both forced without the source's archive skip the same tenths of a narrow sequence, and hand out the same ids.

The control has a `bigserial`.
"""
import time

from known_rig import Sites
from rig import args, verdict

PAY = "INSERT INTO payments DEFAULT VALUES RETURNING id"

with Sites(3) as (west, east, north):
    west.create().session().must(f"CREATE TABLE payments (id {'bigserial' if args.control else 'smallserial'} PRIMARY KEY)")
    east.follow(west)
    north.follow(west)
    time.sleep(2)
    west.kill()
    west.archive.rename(west.archive.with_name("away"))
    east.run("promote", "--force")
    lost = east.session().must(PAY)
    east.kill()
    north.run("promote", "--force")
    fresh = north.session().must(PAY)
    verdict(lost == fresh, f"the lost payment had the id {lost}, and the new one has {fresh}")
