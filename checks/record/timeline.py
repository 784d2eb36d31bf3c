"""Prints each fault of a record, with the longest pause of commits and of each node's reads that followed, and then every kind of error."""

import re
import sys
from collections import Counter
from itertools import pairwise
from pathlib import Path

from events import load


def longest_pause(times: list[float], start: float, end: float) -> float:
    return max((b - a for a, b in pairwise(times) if start - 0.3 <= a < end - 0.3), default=float("inf"))


def main() -> None:
    record = load(Path(sys.argv[1]))
    series = {"commits": sorted(e["end"] for e in record if e.get("outcome") == "ok")}
    series |= {n: sorted(e["end"] for e in record if e["type"] == "read" and e["node"] == n) for n in ("db-1", "db-2", "db-3")}
    begins = [e for e in record if e["type"] == "begin"]
    for e, following in pairwise([*begins, {"end": series["commits"][-1]}]):
        start, end = e["end"], following["end"]
        pauses = [f"{name} {longest_pause(times, start, end):4.1f}" for name, times in series.items()]
        steps = [" ".join([step["what"], *step["names"]]) for step in record if step["type"] == "fault" and start <= step["end"] < end]
        print(e["wall"], f"{e['name']:22} writer {e['writer']}:", *pauses, "|", "; ".join(steps).replace("store-", "")[:90])
    errors = Counter((e["type"], e["code"], re.sub(r"\d+", "N", e.get("error", "").split("\n")[0])[:110]) for e in record if isinstance(e.get("code"), str))
    for key, n in errors.most_common():
        print(n, *key)


if __name__ == "__main__":
    main()
