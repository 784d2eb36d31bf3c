"""Rules for a standby region. Its reads also meet all the rules of other reads, except that they may be stale."""

from events import Event
from rules.findings import Findings

# The standby must have shown so many different states, or its reads say little.
MIN_STATES = 20


def is_standby(e: Event) -> bool:
    return bool(e["node"].startswith("standby"))


def followed_and_took_over(found: Findings) -> None:
    if not found.of["settings"][0].get("standby"):
        return
    found.counts["standby-states"] = len({repr(e["accounts"]) for e in found.of["read"] if is_standby(e)})
    found.need(found.counts["standby-states"] >= MIN_STATES, "vacuous", "the standby showed too few states")
    if not found.need(found.of["moved"], "vacuous", "the standby was not promoted"):
        return
    moved = set(found.of["moved"][0]["ids"])
    for e in found.of["move-write"]:
        found.need(e["outcome"] != "ok" or not e["is_after"], "two-regions", e)
        found.need(e["outcome"] != "ok" or e["id"] in moved, "lost", "in the planned move", e)
        found.need(e["outcome"] != "failed" or e["id"] not in moved, "refused-landed", "in the planned move", e)
