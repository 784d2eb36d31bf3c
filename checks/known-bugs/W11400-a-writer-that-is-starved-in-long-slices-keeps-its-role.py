"""Promised (107, docs/operate/monitoring.md): a writer that is starved of CPU hands over to a well replica within about 5 s, and
`status` names it.

Instead, a writer that gets a tenth of its time in slices of a second (0.9 s stopped, 0.1 s running, as under a quota with a long
period, or on a host that keeps stalling) stays the writer for 15 to over 40 s, beside two idle replicas. Commits run at a tenth
of their rate meanwhile. The control gives it the same tenth in slices of 50 ms, and it hands over in about 5 s.
"""
import os
import signal
import threading
import time

from rig import Cluster, args, verdict

STOPPED = 0.045 if args.control else float(os.environ.get("STOPPED", 0.9))
ALLOWED, WATCHED = 10, int(os.environ.get("WATCHED", 40))
acks: list[float] = []
stop = threading.Event()


def pay(cluster: Cluster) -> None:
    session = None
    while not stop.wait(0.005):
        try:
            session = session or cluster.session()
        except Exception:
            continue
        if session("UPDATE t SET n = n + 1") == "ok":
            acks.append(time.monotonic())
        else:
            session = None


def starve(pid: int) -> None:
    while not stop.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(STOPPED)
        os.kill(pid, signal.SIGCONT)
        time.sleep(STOPPED / 9)


with Cluster(replicas=2, cache_mb=32) as cluster:
    cluster.session().must("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
    threading.Thread(target=pay, args=[cluster], daemon=True).start()
    time.sleep(5)
    writer, terms, began, before = cluster.members("writer")[0], len(cluster.logged("is the writer of epoch")), time.monotonic(), len(acks)
    starver = threading.Thread(target=starve, args=[writer["pid"]])
    starver.start()
    try:
        healths = []
        while len(cluster.logged("is the writer of epoch")) == terms and time.monotonic() < began + WATCHED:
            if time.monotonic() > began + ALLOWED:
                healths.append(cluster.status()["health"])
            time.sleep(0.3)
        took, moved = time.monotonic() - began, len(cluster.logged("is the writer of epoch")) > terms
    finally:
        stop.set()
        starver.join()
    if os.environ.get("LOGS"):
        print(*cluster.logged("WARN"), sep="\n")
    verdict(took > ALLOWED, f"{'the role moved after' if moved else 'the writer kept its role for all of'} {took:.0f} s, at {(len(acks) - before) / took:.0f} "
            f"commits a second against {before / 5:.0f}; after {ALLOWED} s `status` said healthy in {healths.count('healthy')} of {len(healths)} looks")
