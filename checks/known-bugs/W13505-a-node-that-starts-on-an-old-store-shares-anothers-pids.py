"""Promised (docs/operate/gateway.md): no other session of the cluster has a session's `pg_backend_pid()`.

A replica restarts, and claims a block of pids. The metadata store is then restored from before that, and a second replica starts before any
running node has corrected the count of claims. Here those are paused for a moment, so that it wins that race. It claims the same block, and
draws from it until they run again.

In the control the store restarts with its present data.
"""
import shutil
import signal
import subprocess
import time

from gateway_rig import folder
from rig import Cluster, args, verdict

BLOCK = 1 << 18

with Cluster(replicas=2, no_tls=True) as cluster, folder() as kept:
    assert cluster.healthy_within(60)
    stored, writer = cluster.dir / "data/meta/metadata", cluster.members("writer")[0]["name"]
    first, second = (node["name"] for node in cluster.members("replica"))
    shutil.copyfile(stored, kept / "metadata")
    cluster.signal(signal.SIGKILL, [first])
    assert cluster.stopped_within(20, [first])
    cluster.start(first)
    assert cluster.healthy_within(60)

    kept_open, address = cluster.session(cluster.member(first)), cluster.member(second)
    cluster.signal(signal.SIGKILL, ["meta", second])
    cluster.signal(signal.SIGSTOP, [writer, first])
    time.sleep(0.3)
    if not args.control:
        shutil.copyfile(kept / "metadata", stored)
    starting = [subprocess.Popen(cluster.command_line("start", name), stdout=subprocess.DEVNULL) for name in ("meta", second)]
    time.sleep(5)
    early = cluster.session(address).link.info.backend_pid
    cluster.signal(signal.SIGCONT, [writer, first])
    assert not any([process.wait() for process in starting]) and cluster.healthy_within(60)
    pids = [kept_open.link.info.backend_pid, early]
    verdict(pids[0] // BLOCK == pids[1] // BLOCK, f"sessions on two nodes have the pids {pids}, from the blocks {[pid // BLOCK for pid in pids]}")
