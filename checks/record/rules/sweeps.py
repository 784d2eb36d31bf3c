"""Rules for large deletes. Each sweeper's commits form a chain, and every read shows one link of it exactly."""

from events import Event
from rules.findings import Findings

# So many commits must each have deleted so many rows in one statement.
MIN_LARGE_DELETES, LARGE = 5, 1000


def exact(found: Findings) -> None:
    of, need = found.of, found.need
    by_id: dict[int, Event] = {e["id"]: e for e in of["sweep"]} | {0: dict(version=0, sums=[0, 0], outcome="ok")}
    confirmed = [e for e in of["sweep"] if e["outcome"] == "ok"]
    made: dict[tuple[int, int], int] = {(e["o"], e["version"]): e["id"] for e in confirmed}  # by sweeper and version

    def shows(who: str, start: float, o: int, version: int, last: int) -> bool:
        need(all(e["version"] <= version for e in confirmed if e["o"] == o and e["end"] < start), "stale", who, "sweeper", o, version)
        need(made.setdefault((o, version), last) == last, "shown-then-lost", who, "sweeper", o, version, last)
        need(by_id.get(last, {}).get("outcome") != "failed", "refused-landed", who, last)
        return need(by_id.get(last, {}).get("version") == version, "phantom", who, last)

    for e in of["sweep"]:
        if "saw" in e:
            shows(e["conn"], e["start"], e["o"], *e["saw"])
    for e in of["swept"]:
        for o, (version, last, got) in enumerate(e["heads"]):
            if shows(who := f"{e['conn']} {e['node']} {e['start']}", e["start"], o, version, last):
                need(got == by_id[last]["sums"], "table", who, "swept", o, version, by_id[last]["sums"], got)
    found.counts["large-deletes"] = sum(e["deleted"] >= LARGE for e in confirmed)
    need(found.counts["large-deletes"] >= MIN_LARGE_DELETES and of["swept"], "vacuous", "too few large deletes")
