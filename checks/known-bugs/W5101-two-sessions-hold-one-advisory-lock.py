"""docs/promises.md: "The holder of an advisory lock learns of a failover up to a second after its node does", and
docs/sql-differences.md: it ends "within a second even if they send nothing".

A writer with no replica loses storage and the metadata store, but not its clients. A spare node is started and takes over.
Both nodes then have a holder of the same advisory lock, until 30 s after the cut. In the control the spare runs from the start.
"""

import select
import time

from recovery_rig import Networked, until
from rig import args, verdict

with Networked() as c:
    if not args.control:
        assert c.call("remove", "db-2").returncode == 0, "not removed"
        c.children["db-2"].wait(20)
        time.sleep(32)  # until the writer has forgotten it
    first = c.session("db-1")
    first.must("SELECT pg_advisory_lock(1)")
    c.cut(["db-1"], [name for name in c.names() if name != "db-1"])
    c.start("db-2")
    assert until(lambda: c.writer() == "db-2" and c.status()["writable"], 25), "no failover"
    second = c.session("db-2")
    assert second.must("CREATE TABLE paid (); SELECT pg_try_advisory_lock(1)") == [(True,)]
    began = time.monotonic()
    select.select([first.link.fileno()], [], [], 40)
    both = time.monotonic() - began
    verdict(both > 5, f"both sessions held the lock for {both:.0f} s")
