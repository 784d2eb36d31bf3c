"""Rules for a clone. Its first state is judged in the parent's record, as a restore is. Its own record goes on from the commits that this state has.

So a later commit of the parent's is a `phantom` in the clone, as one of the clone's is in the parent."""

from events import Event
from rules import bursts, incidents, reads, sweeps, writes
from rules.findings import Findings
from rules.history import ACCOUNTS, History

# The clone must have confirmed so many transfers, and refused so many of its parent's keys.
MIN_TRANSFERS, MIN_DUPLICATES = 100, 50


def inheritance(parent: Findings, history: History) -> list[Event]:
    """The parent's attempts that the clone began with."""
    first = parent.of["cloned"][0]
    ids = {row[0] for row in first["rows"]}
    owners = [e for o, (version, _) in enumerate(first["heads"]) for v, e in history.chain[ACCOUNTS + o].items() if 0 < v <= version]
    heads = next(e["heads"] for e in parent.of["swept"] if e["node"] == "clone")
    swept = [e for e in parent.of["sweep"] if "version" in e and e["version"] <= heads[e["o"]][0]]
    return [e | {"conn": f"parent's {e['conn']}"} for e in [e for e in parent.of["transfer"] if e["id"] in ids] + owners + swept]


def went_its_own_way(parent: Findings, history: History, record: list[Event]) -> None:
    if not parent.of["settings"][0].get("clone") or not parent.need(parent.of["cloned"], "vacuous", "no clone was made"):
        return
    found = Findings(parent.of["settings"] + inheritance(parent, history) + record)
    incidents.errors(found)
    incidents.reports(found)
    sweeps.exact(found)
    left_parent_alone(found)
    if found.need(found.of["audit"], "vacuous", "no audit") and (own := History(found)).is_whole:
        for rule in writes.versions_seen, writes.sequence, reads.prefixes, bursts.own_order, bursts.looks:
            rule(found, own)
    for e in found.of["duplicate"]:
        found.need(e["outcome"] != "ok", "twice", "a key of the parent's", e)
    counts = Findings(record).counts
    found.need(counts["transfer:ok"] >= MIN_TRANSFERS and counts["owner:ok"], "vacuous", "too little was done")
    found.need(counts["duplicate:refused"] >= MIN_DUPLICATES, "vacuous", "too few of the parent's keys were tried")
    parent.broken += [(rule, f"in the clone: {evidence}") for rule, evidence in found.broken]
    parent.counts.update({f"clone-{what}": counts[what] for what in ("transfer:ok", "owner:ok", "sweep:ok", "duplicate:refused", "read", "restore", "begin")})


def left_parent_alone(found: Findings) -> None:
    of, need = found.of, found.need
    need(all(e["accounts"] == of["subscriber"][0]["accounts"] for e in of["subscriber"]), "parent-touched", "the parent's subscription ran")
    if need(of["orphaned"] and of["orphaned"][0]["objects"], "vacuous", "it never ran without its parent"):
        e = of["orphaned"][0]
        need(not e["changed"], "parent-touched", e["changed"])
        need(any(t["outcome"] == "ok" and t["start"] > e["start"] for t in of["transfer"]), "stuck", "no transfer succeeded without the parent")
