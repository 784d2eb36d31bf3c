"""A relay that answers the writer but cannot reach the rest of its lane is kept, and every commit then takes 0.8 s.

Promised (docs/design.md, Writing): "The writer routes around a slow relay in tens of milliseconds".
What happens: zone c is out, and the storage nodes of zone a cannot dial each other. The writer reaches each of them directly.
It still sends every batch through the relays, twice, before it tries that, and each slow commit lengthens its patience for the next.
Relays are the default where batches reach over 24 nodes. The control has the same faults and `fan_out = "direct"`. It needs root.
"""
import statistics
import time

from links_rig import Distant
from rig import args, verdict

with Distant(stores=12, journal_mb=8, repair_grace_s=300, fan_out="direct" if args.control else "relays") as cluster:
    cluster.fill(2)
    session = cluster.session()
    cluster.kill(*cluster.zone("c"))
    cluster.forbid_dialling(cluster.zone("a"), cluster.zone("a"))
    waits = []
    for turn in range(45):
        began = time.monotonic()
        session.must(f"UPDATE wide SET x = '{turn}' WHERE id % 100 = 0")
        waits.append(time.monotonic() - began)
    usual = statistics.median(waits[-15:])
verdict(usual > 0.4, f"after {sum(waits):.0f} s, a commit takes {usual * 1000:.0f} ms")
