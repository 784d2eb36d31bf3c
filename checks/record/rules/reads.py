"""Every read, audit and restore must show a fresh prefix of the history, and exactly what that prefix implies."""

from itertools import pairwise

from events import Event
from rules.findings import Findings
from rules.history import ACCOUNTS, OPENING, POT, History
from rules.standby import is_standby

Vector = tuple[int, ...]  # a version for each counter


def within(earlier: Vector, later: Vector) -> bool:
    return all(a <= b for a, b in zip(earlier, later, strict=True))


def reader(e: Event) -> str:
    return f"{e['type']} {e['conn']} {e['node']} {e['start']}"


def prefixes(found: Findings, history: History) -> None:
    of, need = found.of, found.need
    counters, acked, latest = history.counters, history.acked, history.latest
    vectors: set[Vector] = set()
    previous: dict[str, Vector] = {}
    for e in of["read"] + of["audit"] + of["restore"] + of["cloned"]:
        seen, who = e["accounts"] + e["heads"], reader(e)
        if not need(len(seen) == len(counters), "torn", who):
            continue
        if not need(all(history.made(c, *s[:2]) for c, s in enumerate(seen)), "shown-then-lost", who):
            continue
        vector = tuple(s[0] for s in seen)
        vectors.add(vector)
        first_missing, last_shown = min(acked[c][v + 1] for c, v in enumerate(vector)), max(latest[c][v] for c, v in enumerate(vector))
        need(first_missing >= e["start"] or e["node"] == "mirror" or is_standby(e), "stale", who, "by", e["start"] - first_missing)
        need(last_shown <= e["end"], "future", who, "by", last_shown - e["end"])
        need(first_missing >= last_shown, "not-prefix", who)
        if e["type"] == "read":
            need(within(previous.get(e["conn"], vector), vector), "backwards", who)
            previous[e["conn"]] = vector
        contents(found, history, e, vector)
    ordered = sorted(vectors, key=sum)
    for a, b in pairwise(ordered):
        need(within(a, b), "orders-disagree", a, b)


def contents(found: Findings, history: History, e: Event, vector: Vector) -> None:
    need, who = found.need, reader(e)
    implied = [history.state[c][vector[c]] for c in range(ACCOUNTS)]
    need(
        [s[2] for s in e["accounts"]] == [s.balance for s in implied]
        and sum(s.balance for s in implied) == ACCOUNTS * OPENING
        and 2 * sum(s.transfers for s in implied) == sum(vector[:ACCOUNTS]),
        "torn",
        who,
    )
    need(e.get("ledger") in (None, [sum(s.transfers for s in implied), sum(s.ids for s in implied)]), "torn", who, "ledger", e.get("ledger"))
    pots = [[POT // 2 + sum(s.fees for s in implied[p::2]), sum(s.transfers for s in implied[p::2])] for p in (0, 1)]
    need(e["pots"] == pots and all(0 <= p[0] <= POT for p in pots), "pot", who, e["pots"], pots)
    need(e.get("crowd") in (None, [0, 0]), "lost-update", who, e.get("crowd"))
    need(e.get("again") in (None, [e["accounts"], e["heads"], e["pots"]]), "snapshot-moved", who)
    for table, path, got in e.get("tables", []):
        found.counts["table-reads"] += 1
        expected = {str(o): s for o, (v, _) in enumerate(e["heads"]) if (s := history.chain[ACCOUNTS + o][v]["sums"].get(table, [0]))[0]}
        need(
            got == expected,
            "table",
            who,
            table,
            path,
            [(o, e["heads"][int(o)], expected.get(o), got.get(o)) for o in got | expected if got.get(o) != expected.get(o)],
        )
