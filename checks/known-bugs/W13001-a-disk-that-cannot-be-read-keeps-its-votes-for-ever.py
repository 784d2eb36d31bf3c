"""W13001: a storage node whose disk fails every read is never replaced, and goes on counting as one of a commit's four copies.

Promise 8: a damaged disk neither votes nor answers until it has caught up. The node knows that all its segments are damaged, and that
no repair succeeds. Its zone has nodes to spare, and the repair's grace is 2 s. With --control the disk fails writes instead, and the
node loses its seats. It needs root.
"""
import errno
import signal
import time

from core_rig import FailingDisks, enter_own_mounts
from rig import args, verdict

NODE = "store-b1"


def fault(action: str, _name: str, _place: range) -> int:
    return errno.EIO * (action == ("write" if args.control else "read"))


enter_own_mounts()
with FailingDisks([NODE], fault, no_tls=True, storage_nodes=12, groups=4, replicas=0, journal_mb=4, repair_grace_s=2) as cluster:
    session = cluster.session()
    session.must("CREATE TABLE entries (id serial PRIMARY KEY, note text)")
    session.must("INSERT INTO entries (note) SELECT md5(id::text) FROM generate_series(1, 200000) id")
    assert cluster.member(NODE)["segments"]
    cluster.failing.set()
    began = time.monotonic()
    while time.monotonic() < began + 60 and cluster.member(NODE)["segments"]:
        session.must("INSERT INTO entries (note) SELECT md5(id::text) FROM generate_series(1, 2000) id")
        time.sleep(0.3)
    seats, took, failed = cluster.member(NODE)["segments"], time.monotonic() - began, len(cluster.logged("that a peer gave has a bad block"))
    said = [line.strip() for line in cluster.tool("status").stdout.splitlines() if line.startswith(("!", "  They", "groups"))]
    # Without a zone, each of the node's groups needs its vote.
    cluster.signal(signal.SIGKILL, cluster.members(zone="a", role="storage"))
    answer = session("INSERT INTO entries (note) SELECT md5(id::text) FROM generate_series(1, 50000) id")
    still = cluster.member(NODE)["segments"]
    verdict(seats and still, f"{seats} seats after {took:.0f} s and {failed} failed repairs; without zone a, a commit: {answer}, {still} seats. {said}")
