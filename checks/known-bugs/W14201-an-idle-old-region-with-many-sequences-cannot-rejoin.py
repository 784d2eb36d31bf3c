"""docs/operate/regions.md: of the batches that only the old region has, "if those batches hold no commit, `rejoin` works".

An idle source is cut off from its archive, and its standby is promoted. The source then has a switchover, in which its writer gives
back the unused values of 300 sequences. No client uses it. `rejoin` says that the histories have parted.

The control has three sequences.
"""
import time

from known_rig import Sites
from rig import args, until, verdict

COUNT = 3 if args.control else 300
with Sites() as (west, east):
    west.shape["replicas"] = 1
    session = west.create().session()
    session.must("".join(f"CREATE TABLE t{n} (id serial PRIMARY KEY);" for n in range(COUNT)))
    session.must("".join(f"INSERT INTO t{n} DEFAULT VALUES;" for n in range(COUNT)))
    east.follow(west)
    time.sleep(5)

    away = west.archive.rename(west.archive.with_name("away"))
    east.run("promote", "--force")
    west.run("switchover")
    away.rename(west.archive)
    assert until(lambda: west.region().get("role") == "stopped", 30)
    time.sleep(4)
    rejoined = west.tool("rejoin", "--from", east.url)
    verdict(rejoined.returncode, f"rejoin: {(rejoined.stdout + rejoined.stderr).strip()[:150]}")
