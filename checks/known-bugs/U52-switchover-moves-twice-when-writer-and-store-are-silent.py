"""If neither the writer nor the store answers at first, `switchover` takes the failover's winner for the old writer."""
from rig import *
import threading

with Cluster(replicas=2) as c:
    time.sleep(2)
    before, writer, meta = c.status()["epoch"], c.nodes("writer")[0], c.nodes("meta")[0]
    for node, seconds in (writer, 8), (meta, 3.5):
        c.signal(node, signal.SIGSTOP)
        (wake := threading.Timer(seconds, c.signal, (node, signal.SIGCONT))).start()
    said = c.call("switchover").stdout.strip()
    time.sleep(6)
    epochs = c.status()["epoch"] - before
verdict(epochs > 1, f"{epochs} epochs for one switchover: {said}")
