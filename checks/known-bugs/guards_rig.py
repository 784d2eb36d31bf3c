"""Running one statement while the writer's memory is watched."""
import resource
import threading
import time
from pathlib import Path

from rig import Answer, Cluster, Option, Session

CAP = 6 << 30


def resident_mb(pid: int) -> int:
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() >> 20
    except OSError:
        return 0


def watched(cluster: Cluster, session: Session, sql: str, params: Option, cancel_at_mb: int) -> tuple[Answer, int, float]:
    """Caps the writer's memory, and cancels the statement once the writer has grown by so much.

    Returns the answer, the most MB by which the writer grew, and the seconds for which the statement outlived its cancel.
    """
    pid = cluster.members("writer")[0]["pid"]
    resource.prlimit(pid, resource.RLIMIT_DATA, (CAP, CAP))
    sizes, done = [resident_mb(pid)], threading.Event()
    cancelled: list[float] = []

    def watch() -> None:
        while not done.wait(0.005):
            sizes.append(resident_mb(pid))
            if sizes[-1] - sizes[0] > cancel_at_mb and not cancelled:
                cancelled.append(time.monotonic())
                session.link.cancel()

    threading.Thread(target=watch, daemon=True).start()
    answer = session(sql, params)
    done.set()
    return answer, max(sizes) - sizes[0], time.monotonic() - cancelled[0] if cancelled else 0
