"""docs/runbook.md, MetadataUnreachable: a writer that alone cannot reach the store "hands over in
about ten seconds". Until it does, there is no repair and the volume cannot grow.

Each such hand-over doubles that node's next wait, even if it succeeded, up to ten minutes. Here a
link to the store fails for the fourth time. The control restarts the node before each time.
"""

import time

from recovery_rig import Networked, until
from rig import args, verdict


def make_writer(c: Networked) -> None:
    assert until(lambda: c.status().get("health") == "healthy", 60), "not healthy"
    if c.writer() != "db-1":
        assert c.call("switchover", "--to", "db-1").returncode == 0, "no switchover"


with Networked() as c:
    waits = []
    for _ in range(4):
        make_writer(c)
        c.cut(["db-1"], ["meta"])
        began = time.monotonic()
        until(lambda: c.writer() == "db-2", 35)
        waits.append(round(time.monotonic() - began))
        c.mend()
        if args.control:
            c.kill("db-1")
            c.start("db-1")
    verdict(max(waits) > 30, f"the writer stayed for {waits} s (35 is where this gives up)")
