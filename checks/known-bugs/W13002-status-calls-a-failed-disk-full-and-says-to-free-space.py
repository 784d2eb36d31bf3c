"""W13002: when disks fail their writes with EIO, `status` says that they are full, and that freeing space ends the wait.

Promises 53 and 175: `status` is truthful, and names what the volume waits for and what ends the wait. Each disk here has 32 GB free.
With --control the disks answer ENOSPC, so those words are true. It needs root.
"""
import errno
import threading
import time

from core_rig import FailingDisks, enter_own_mounts
from rig import args, verdict


def fault(action: str, _name: str, _place: range) -> int:
    return (errno.ENOSPC if args.control else errno.EIO) * (action == "write")


enter_own_mounts()
with FailingDisks(["store-a1", "store-a2", "store-b1"], fault, no_tls=True, groups=2, replicas=0) as cluster:
    session = cluster.session()
    session.must("CREATE TABLE payments (id int PRIMARY KEY)")
    cluster.failing.set()
    commit = threading.Thread(target=session, args=("INSERT INTO payments VALUES (1)",), daemon=True)
    commit.start()
    time.sleep(6)
    assert commit.is_alive(), "the commit did not wait"
    said = " ".join(cluster.tool("status").stdout.split("\n\n")[1].split())
    cluster.failing.clear()
    verdict(not args.control and "until space is freed" in said, said[max(said.find("! Disk"), 0) :])
