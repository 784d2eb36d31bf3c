"""What each kind of a node's threads costs, for `benchmark.py --stages`."""

import re
from collections import Counter
from pathlib import Path

# Kinds that take less than this for each operation are left out.
LEAST_MICROSECONDS = 1
FIGURES = ("ran", "queued", "turns")


def thread_counters(pid: int) -> Counter[str]:
    """For each thread: nanoseconds on a core, nanoseconds waiting for one, and how often it was given one."""
    found: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            kind = re.sub(r"[-\d]+$", "", (thread / "comm").read_text().strip())
            figures = (thread / "schedstat").read_text().split()
        except OSError:
            continue  # The thread has ended.
        found.update({f"thread {what} {thread.name} {kind}": int(figure) for what, figure in zip(FIGURES, figures, strict=True)})
    return found


def by_kind(used: Counter[str], what: str, rate: float) -> dict[str, float]:
    sums: dict[str, float] = {}
    for name, value in used.items():
        if name.startswith(f"thread {what} "):
            kind = name.split(" ", 3)[3]
            sums[kind] = sums.get(kind, 0) + value / rate
    return sums


def describe_threads(costs: dict[str, Counter[str]], rate: float) -> str:
    """A line for each role, for `rate` operations a second."""
    lines = []
    for role, used in sorted(costs.items(), reverse=True):
        ran, queued, turns = (by_kind(used, what, rate) for what in FIGURES)
        if kinds := [f"{kind} {ran[kind] / 1e3:.0f}" for kind in sorted(ran, key=ran.__getitem__, reverse=True) if ran[kind] >= LEAST_MICROSECONDS * 1e3]:
            lines.append(f"  {role}, us each: {', '.join(kinds)}; {sum(queued.values()) / 1e3:.0f} waiting for a core; {sum(turns.values()):.2f} turns")
    return "\n".join(lines)
