"""Rules for pipelined calls and look-ups, which the server may run in groups."""

from collections import defaultdict

from rules.findings import Findings
from rules.history import History

# A run that asks for groups must have had so many calls answered by them.
MIN_GROUPED_CALLS = 200


def own_order(found: Findings, history: History) -> None:
    """A connection's transfers and look-ups meet each account's versions in the order in which it sent them."""
    reached: dict[tuple[str, int], int] = defaultdict(int)
    for e in found.record:
        if e["type"] == "look" and e["outcome"] == "ok":
            found.need(e["got"][0] >= reached[e["conn"], e["account"]], "backwards", e)
            reached[e["conn"], e["account"]] = e["got"][0]
        elif e["type"] == "transfer" and e["style"] == "burst" and e["id"] in history.rows:
            for account, version in history.rows[e["id"]].versions():
                found.need(version > reached[e["conn"], account], "overtaken", e)
                reached[e["conn"], account] = version


def looks(found: Findings, history: History) -> None:
    for e in found.of["look"]:
        if e["outcome"] == "ok" and found.need(history.made(e["account"], *e["got"]), "shown-then-lost", e):
            account, version = e["account"], e["got"][0]
            found.need(history.acked[account][version + 1] >= e["start"], "stale", e)
            found.need(history.latest[account][version] <= e["end"], "future", e)


def were_grouped(found: Findings) -> None:
    """A node counts from its start, so each of its processes adds the most that it showed."""
    most: dict[int, int] = defaultdict(int)
    for e in found.of["grouped"]:
        most[e["process"]] = max(most[e["process"]], e["calls"])
    found.counts["grouped-calls"] = sum(most.values())
    if found.of["settings"][0].get("group_calls") == "always":
        found.need(sum(most.values()) >= MIN_GROUPED_CALLS, "vacuous", "too few calls were grouped")
