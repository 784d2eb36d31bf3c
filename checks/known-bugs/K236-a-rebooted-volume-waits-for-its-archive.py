"""After most storage machines have rebooted, a volume whose disks are sound stays closed while its archive cannot be reached.

A data directory at a new path has no local marks, as after a reboot. With --control the archive stays where it is.
"""

import contextlib
import subprocess

from known_rig import Sites
from rig import args, until, verdict

with Sites(1) as (site,):
    site.create().session().must("CREATE TABLE payments AS SELECT 1 AS id")
    site.run("status", "--wait", 60)
    site.run("down")
    (site.dir / "data").rename(site.dir / "moved")
    (site.dir / "data").symlink_to(site.dir / "moved")
    if not args.control:
        site.lose_archive()
    site.command_seconds = 20
    with contextlib.suppress(subprocess.TimeoutExpired):
        site.tool("up", "--detach")
    is_open = until(lambda: site.status()["writable"], 20)
    verdict(not is_open, f"open: {bool(is_open)}; {[problem['what'] for problem in site.status()['problems']]}")
