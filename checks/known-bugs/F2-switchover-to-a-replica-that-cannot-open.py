"""A switchover gives up a writer that works for a replica that cannot open the volume.

Promised (docs/design.md): "The writer goes on committing until its successor has checked that it can serve", so "a hand-over that
cannot be claimed costs nothing". The command's own refusal says that "a successor must reach four copies".
What happens: the replica checks only the first group. db-2 reaches that group's six nodes and none of the other six. It claims,
the writer stops, and commits stand still until db-1 takes the role back. The command then does it again.
The control also cuts db-2 off from the first group, and the hand-over is refused at no cost. It needs root.
"""

import re
import subprocess
import time

from recovery_rig import Networked, Payer, until
from rig import args, verdict

with Networked(stores=12, groups=24) as cluster:

    def sent() -> dict[str, int]:
        listing = subprocess.run([*cluster.inside("db-2"), "ss", "-tniHO"], capture_output=True, text=True).stdout
        return {name: sum(map(int, re.findall(rf"{re.escape(cluster.nodes[name]['ip'])}:.*?bytes_sent:(\d+)", listing))) for name in cluster.names("storage")}

    earlier = sent()
    time.sleep(4)
    later = sent()
    by_traffic = sorted(later, key=lambda name: later[name] - earlier[name])  # an idle replica asks only the first group's nodes
    payer = Payer(cluster)
    cluster.cut(["db-2"], by_traffic[: 9 if args.control else 6])
    time.sleep(4)
    before, began = cluster.status()["epoch"], time.monotonic()
    outcome = cluster.call("switchover", "--to", "db-2")
    ended = time.monotonic()
    until(lambda: payer.since(ended), 40)
    times = [began, *(at for at in payer.acknowledged if at > began), time.monotonic()]
    stalls, after = [round(b - a, 1) for a, b in zip(times, times[1:], strict=False) if b - a > 1], cluster.status()["epoch"]
verdict(
    outcome.returncode != 0 and after != before and bool(stalls),
    f"commits stood still for {stalls} s; epoch {before} -> {after}; {(outcome.stdout + outcome.stderr).strip()[:110]}",
)
