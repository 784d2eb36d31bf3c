"""W13000: after a power cut, one unreadable sector in an unused part of one journal stops its node for good, and keeps the volume closed.

Promises 174 and 42: if all nodes return with their disks, and at most one disk is damaged, the volume opens by itself. A sector that
a power cut tears is often unreadable, and not garbled. Here it is the journal's last block, which no frame has reached. With --control
that block can be read, and holds noise. It needs root.
"""
import errno
import os
import signal
import time

from core_rig import FailingDisks, enter_own_mounts
from rig import args, verdict

NODE, BLOCK = "store-b1", 4096


def fault(action: str, name: str, place: range) -> int:
    return errno.EIO * (action == "read" and name.endswith("-journal") and place.stop > os.path.getsize(name) - BLOCK)


enter_own_mounts()
with FailingDisks([NODE], fault, no_tls=True, groups=2, replicas=0) as cluster:
    cluster.session().must("CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments VALUES (1)")
    names = [node["name"] for node in cluster.members()]
    cluster.signal(signal.SIGKILL, names)
    time.sleep(1)
    (journal,) = cluster.medium(NODE).glob("*-journal")
    with journal.open("r+b") as file:
        file.seek(-BLOCK, os.SEEK_END)
        assert not any(file.read()), "a frame has reached the last block"
        file.seek(-BLOCK, os.SEEK_END)
        file.write(os.urandom(BLOCK))
    if not args.control:
        cluster.failing.set()
    # Without their local marks, the nodes start as after a reboot.
    cluster.environment = os.environ | {"LEDGERLINE_MEMORY_DIR": "none"}
    for name in [*sorted(names, key=lambda name: name != "meta"), NODE, NODE]:
        cluster.tool("start", name)
    opened = cluster.writable_within(30)
    last_words = (cluster.dir / f"logs/{NODE}.log").read_text().splitlines()[-1]
    problems = [line for line in cluster.tool("status").stdout.splitlines() if line.startswith("!")]
    verdict(not opened, "the volume opened" if opened else f"closed after 30 s. {NODE}: {last_words}. {problems}")
