"""Judges the record in a folder, and exits with 1 if a rule is broken."""

import json
import sys
from collections import Counter
from pathlib import Path

from events import CLONE_RECORD, Event, load
from rules import bursts, clone, gateway, incidents, notifications, reads, standby, streams, sweeps, writes, xids
from rules.findings import RULES, Findings
from rules.history import History


def check(record: list[Event], clones_record: list[Event]) -> Findings:
    found = Findings(record)
    if not found.need(found.of["settings"], "vacuous", "no record"):
        return found
    incidents.errors(found)
    incidents.reports(found)
    gateway.sessions(found)
    gateway.switchovers(found)
    if not found.need(found.of["audit"], "vacuous", "no audit"):
        return found
    writes.serial_order(found)
    sweeps.exact(found)
    history = History(found)
    if not history.is_whole:
        return found
    writes.quorum(found)
    for rule in writes.versions_seen, writes.sequence, reads.prefixes, xids.statuses, xids.snapshots, notifications.delivered, streams.streamed:
        rule(found, history)
    bursts.own_order(found, history)
    bursts.looks(found, history)
    bursts.were_grouped(found)
    standby.followed_and_took_over(found)
    clone.went_its_own_way(found, history, clones_record)
    counts = found.counts
    found.need(counts["transfer:ok"] + counts["owner:ok"] >= 200 and counts["read"] >= 100, "vacuous", "too little was done")
    return found


def main() -> None:
    found = check(load(Path(sys.argv[1])), load(Path(sys.argv[1], CLONE_RECORD)))
    for rule, n in Counter(rule for rule, _ in found.broken).items():
        print(f"BROKEN {rule} ({RULES[rule]}), {n} times:")
        for evidence in [evidence for name, evidence in found.broken if name == rule][:5]:
            print("   ", evidence[: 1500 if rule == "stuck" else 600])
    print("FAIL" if found.broken else "PASS", json.dumps(dict(sorted(found.counts.items()))))
    sys.exit(bool(found.broken))


if __name__ == "__main__":
    main()
