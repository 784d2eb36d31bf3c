"""A storage node that returns on a slow link fetches the same slices again and again, and commits that need it wait.

Promised (docs/design.md, Writing): "a slow node is skipped, and fills its holes from peers". Commits go on without a zone.
What happens: store-c1 misses 10 MB, which its link of 10 Mbit/s carries in about 10 s. It asks again whenever an answer takes 120 ms,
so the link is full of repeats. Half a minute later it is still behind, and when zone b is lost, commits stop.
The control has a link of 200 Mbit/s, and a twentieth of the time to catch up. It needs root.
"""
import threading

from links_rig import Distant
from rig import Answer, args, until, verdict

mbit = 200 if args.control else 10
with Distant(journal_mb=128) as cluster:
    cluster.fill(2)
    session = cluster.session()
    cluster.kill("store-c1")
    cluster.fill(10)
    cluster.throttle("store-c1", mbit, inward=True)
    before = cluster.received_mb("store-c1")
    cluster.start("store-c1")
    until(lambda: cluster.status()["health"] == "healthy", 300 / mbit)
    cluster.kill(*cluster.zone("b"))
    answer: list[Answer] = []
    threading.Thread(target=lambda: answer.append(session("UPDATE wide SET x = '' WHERE id % 100 = 0")), daemon=True).start()
    got = list(until(lambda: answer, 15))
    received = cluster.received_mb("store-c1") - before
verdict(got != ["ok"], f"the update gave {got or 'no answer in 15 s'}; store-c1 had received {received:.0f} MB for the 10 that it missed")
