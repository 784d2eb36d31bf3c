"""docs/cli.md: `remove` "takes any node out for good", and waits "up to a minute for a silent node". docs/operations.md: it "stops it".

A replica of a cluster with `--config` is paused for 8 s. `remove` says after under 4 s that it is removed. The node wakes, registers again,
serves clients, and is the next writer. The control pauses nothing.
"""

import signal
import threading
import time

from operator_rig import Fleet, until
from rig import args, verdict

with Fleet() as fleet:
    writer = fleet.writer()
    replica = next(name for name in fleet.names("db") if name != writer)
    wake = threading.Timer(8, fleet.children[replica].send_signal, [signal.SIGCONT])
    if not args.control:
        fleet.children[replica].send_signal(signal.SIGSTOP)
    wake.start()
    began = time.monotonic()
    done = fleet.call("remove", replica)
    took = time.monotonic() - began
    del fleet.nodes[replica]
    fleet.configure()
    wake.join()
    time.sleep(5)
    fleet.stop(writer)
    until(fleet.writer, 5)
    verdict(
        done.returncode == 0 and fleet.running(replica),
        f"after {took:.1f} s: {done.said!r}; it still runs: {fleet.running(replica)}; the next writer: {fleet.writer()}",
    )
