"""Runs one statement while watching the writer's memory, and kills that writer before it can harm the machine."""
import os
import signal
import threading
import time
from collections.abc import Callable
from types import SimpleNamespace

from rig import Cluster


def noise(seed: object, pieces: int) -> str:
    """SQL for 32 bytes of bytea for each piece."""
    return "||".join(f"sha256(int8send(({seed})::int8 * 64 + {at}))" for at in range(pieces))


def resident_mb(pid: int) -> int:
    try:
        with open(f"/proc/{pid}/statm") as file:
            return int(file.read().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20
    except OSError:
        return 0


def watched(cluster: Cluster, call: Callable[[], object], most_mb: int = 2000, most_seconds: float = 40) -> SimpleNamespace:
    """Gives the call's `answer`, its `seconds`, the writer's `growth` in MB, and whether the watch `killed` it."""
    pid = cluster.members("writer")[0]["pid"]
    before, began, done = resident_mb(pid), time.monotonic(), threading.Event()
    seen = SimpleNamespace(answer=None, seconds=0, growth=0, killed=False)

    def watch() -> None:
        while not done.wait(0.01):
            seen.growth = max(seen.growth, resident_mb(pid) - before)
            if seen.growth > most_mb or time.monotonic() - began > most_seconds:
                seen.killed = True
                return os.kill(pid, signal.SIGKILL)

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        seen.answer = call()
    finally:
        seen.seconds = round(time.monotonic() - began, 2)
        done.set()
        watcher.join()
    seen.text = f"{str(seen.answer)[:60]} after {seen.seconds} s, and the writer grew by {seen.growth} MB" + (
        ", when this script killed it" if seen.killed else "")
    return seen
