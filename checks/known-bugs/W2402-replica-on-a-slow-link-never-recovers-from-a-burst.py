"""After one burst of writes, a replica on a slow link goes on refusing reads, though the load needs only a fifth of its link.

Promised (the brief, P4; docs/design.md, Replicas): a healthy replica stays within a second, and one that falls far behind rejoins at the head.
What happens: db-2 receives 20 Mbit/s, and keeps up with a steady load. A burst of 14 MB should hold it up for about 7 s.
But whenever it has applied nothing for 200 ms it has the feed sent again, behind all that is already on its way, and that keeps it from applying.
The control leaves out the burst. It needs root.
"""
import threading
import time

from links_rig import Distant
from rig import args, verdict

with Distant(databases=3) as cluster:
    cluster.fill(2)
    writer, replica = cluster.session(), cluster.session("db-2")
    replica.must("SELECT count(*) FROM wide")
    cluster.throttle("db-2", 20, inward=True)
    before = {name: cluster.received_mb(name) for name in ("db-2", "db-3")}

    def load() -> None:
        while writer("INSERT INTO wide (x) SELECT repeat(md5(i::text), 8) FROM generate_series(1, 200) i") == "ok":
            time.sleep(0.1)

    loading = threading.Thread(target=load, daemon=True)
    loading.start()
    if not args.control:
        cluster.fill(14)
    began = refused = time.monotonic()
    while (now := time.monotonic()) < min(refused + 8, began + 50):
        if isinstance(replica("SELECT max(id) FROM wide"), str):
            refused = now
        time.sleep(0.1)
    assert loading.is_alive(), "the load failed"
    slow, fast = (cluster.received_mb(name) - mb for name, mb in before.items())
verdict(refused - began > 35, f"db-2 last refused a read after {refused - began:.0f} s; it had received {slow:.0f} MB, and db-3 {fast:.0f}")
