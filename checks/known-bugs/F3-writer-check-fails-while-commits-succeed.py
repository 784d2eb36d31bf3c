"""/writer answers 503, and status says that the cluster is not writable, while every commit succeeds.

Promised (docs/operations.md, Watching): for 200, a login must have got through and "a writer must have no commit that has waited 2 s".
checks/PROMISES.md, 53: status "is truthful about writable and health".
What happens: a group that holds no page at all has under four copies, and that alone fails the check. The shipped HAProxy file then
closes every session and lets no client reach the writer. The control kills only two of the nodes that hold no page. It needs root.
"""
import re
import time

from recovery_rig import Networked, Payer
from rig import args, verdict

with Networked(stores=12, groups=4, stripe_groups=1, group_mb=256) as cluster:
    cluster.session().must("CREATE TABLE wide AS SELECT i, repeat(md5(i::text), 8) FROM generate_series(1, 30000) i")
    payer = Payer(cluster)
    def received(name: str) -> int:
        return int(re.findall(r"eth0:\s*(\d+)", open(f"/proc/{cluster.holders[name].pid}/net/dev").read())[0])
    idle = sorted(sorted(cluster.names("storage"), key=received)[:6])  # the nodes that lack the only group in use
    cluster.kill("meta")  # so that no repair ends the state; commits are promised to go on without the store
    cluster.kill(*(idle[:2] if args.control else idle))
    time.sleep(3)
    began, checks = time.monotonic(), []
    for _ in range(10):
        checks.append((cluster.http("db-1", "/writer"), cluster.status().get("writable")))
        time.sleep(0.3)
    commits, gap = payer.since(began), payer.longest_gap(began)
refused = sum(code != 200 for code, _ in checks)
assert gap < 2, "commits stalled"
verdict(refused > 5, f"/writer failed {refused} of 10 times, writable={checks[-1][1]}, while {commits} commits succeeded, at most {gap:.2f} s apart")
