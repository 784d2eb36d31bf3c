"""docs/operate/regions.md: if the old region has no commit that the new one lacks, `rejoin` works.

Instead it is refused if the old region's writer stopped cleanly while it was cut off from its archive. That gives a sequence's
unused values back, in a batch that the new region lacks.

The control leaves the old region running.
"""
import time

from known_rig import Sites
from rig import args, until, verdict

with Sites() as (west, east):
    session = west.create().session()
    session.must("CREATE TABLE payments (id serial PRIMARY KEY)")
    east.follow(west)
    session.must("INSERT INTO payments DEFAULT VALUES")
    time.sleep(5)
    west.lose_archive()
    east.run("promote", "--accept-loss")
    if not args.control:
        west.tool("down")
    west.mount.symlink_to(west.archive.parent)
    if not args.control:
        west.up()
    assert until(lambda: west.region().get("role") == "stopped", 60)
    rejoined = west.tool("rejoin", "--from", east.url)
    verdict(rejoined.returncode, (rejoined.stdout + rejoined.stderr).strip())
