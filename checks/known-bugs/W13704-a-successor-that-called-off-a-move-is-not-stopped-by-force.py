"""checks/PROMISES.md, 174: with the source's archive in reach, one region is left taking commits.

Instead a promoted region that has called off a move of its own no longer watches its former source's archive. If that source is
then forced to write, both take commits for good.

The control makes no second move.
"""
import time

from known_rig import Sites
from rig import args, verdict

with Sites(3) as (west, east, north):
    west.create().session().must("CREATE TABLE payments (id int)")
    east.follow(west)
    east.run("promote")
    if not args.control:
        north.follow(east)
        time.sleep(3)
        north.run("promote", "--planned")
        north.kill()
        east.run("promote", "--force")
    west.run("promote", "--force")
    time.sleep(10)
    writes = [site.session()("INSERT INTO payments VALUES (1)") for site in (west, east)]
    verdict(writes == ["ok", "ok"], f"writes give {writes}")
