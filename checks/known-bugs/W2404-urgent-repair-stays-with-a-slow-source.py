"""After the loss of a zone and a node, commits wait for a copy from a source with a slow link, though others have the same data.

Promised (docs/design.md, Membership and repair): repair takes groups with three copies first, "at full speed".
What happens: zone b's nodes send 4 Mbit/s. Every group that store-a1 leaves short has a source in zone a, with no limit.
Sources are chosen by the size of their offers and their number of copies, and a slow one is never given up, so commits wait for zone b.
The control keeps zone a from dialling zone b at all, which is the worse fault, and commits resume in seconds. It needs root.
"""
import threading
import time

from links_rig import Distant
from rig import Answer, args, until, verdict

with Distant(stores=9, journal_mb=16) as cluster:
    cluster.fill(120)
    session = cluster.session()
    if args.control:
        cluster.forbid_dialling(cluster.zone("a"), cluster.zone("b"))
    for name in cluster.zone("b"):
        cluster.throttle(name, 4)
    cluster.kill("store-a1", *cluster.zone("c"))
    began = time.monotonic()
    answer: list[Answer] = []
    threading.Thread(target=lambda: answer.append(session("UPDATE wide SET x = '' WHERE id % 200 = 0")), daemon=True).start()
    got = list(until(lambda: answer, 15))
    waited, problems = time.monotonic() - began, [it["what"] for it in cluster.status()["problems"]]
verdict(got != ["ok"], f"the update gave {got or 'no answer'} after {waited:.0f} s; status: {problems[:1]}")
