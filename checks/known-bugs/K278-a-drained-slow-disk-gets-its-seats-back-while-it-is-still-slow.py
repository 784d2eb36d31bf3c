"""K278: a slow disk that has been drained is called well once it is idle, and is given copies again while it is as slow as before.

One storage node of twelve takes 150 ms for each write, under a light load of commits. It is drained, and the script then watches whether
it gets segments again. With --control the disk recovers once it has been drained, so that they may return. It needs root.
"""
import multiprocessing
import threading
import time

from core_rig import FailingDisks, enter_own_mounts
from rig import args, until, verdict

NODE, WRITE_SECONDS, WATCHED_SECONDS = "store-b1", 0.15, 150
is_slow = multiprocessing.get_context("fork").Event()


def fault(action: str, _name: str, _place: range) -> int:
    if action == "write" and is_slow.is_set():
        time.sleep(WRITE_SECONDS)
    return 0


enter_own_mounts()
with FailingDisks([NODE], fault, no_tls=True, storage_nodes=12, groups=8, replicas=0, slow_grace_s=2) as cluster:
    session, stop = cluster.session(), threading.Event()
    session.must("CREATE TABLE entries (id serial PRIMARY KEY, note text)")

    def commit() -> None:
        while not stop.wait(0.01):
            session("INSERT INTO entries (note) SELECT md5(id::text) FROM generate_series(1, 20) id")

    def seats() -> int:
        return cluster.member(NODE)["segments"]

    load = threading.Thread(target=commit, daemon=True)
    load.start()
    assert seats()
    cluster.failing.set()
    is_slow.set()
    assert until(lambda: not seats(), 120), "the slow disk was not drained"
    if args.control:
        is_slow.clear()
    drained = time.monotonic()
    while not (regained := seats()) and time.monotonic() < drained + WATCHED_SECONDS:
        time.sleep(0.2)
    stop.set()
    state = "still slow" if is_slow.is_set() else "well again"
    verdict(regained and is_slow.is_set(), f"{time.monotonic() - drained:.0f} s after it was drained, the disk was {state} and had {regained} segments")
