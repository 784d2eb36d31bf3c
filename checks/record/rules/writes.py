"""Rules for what writing transactions saw and drew, and for when they were confirmed."""

from collections import defaultdict
from itertools import pairwise

from rules.findings import Findings
from rules.history import ACCOUNTS, History


def serial_order(found: Findings) -> None:
    of, need = found.of, found.need
    groups = defaultdict(list)
    for _, grp, n in of["audit"][0]["turns"]:
        groups[grp].append(n)
    for grp, ns in groups.items():
        need(sorted(ns) == list(range(len(ns))), "not-serial", "advisory" if grp % 2 else "serializable", grp, sorted(ns))


def versions_seen(found: Findings, history: History) -> None:
    of, need = found.of, found.need
    for e in of["transfer"]:
        if e["style"] != "early" or "code" not in e and e["outcome"] != "unknown":
            for account, version, last in e.get("saw", []):
                need(history.made(account, version, last), "shown-then-lost", e)
    for e in of["owner"]:
        need("saw" not in e or history.made(ACCOUNTS + e["o"], *e["saw"]), "shown-then-lost", e["conn"], e["id"], e.get("saw"))


def quorum(found: Findings) -> None:
    of, need = found.of, found.need
    for w in of["window"]:
        for e in of["transfer"] + of["owner"] + of["turn"]:
            need(e["outcome"] != "ok" or not w["start"] < e["sent"] < e["end"] < w["end"], "no-quorum", e["conn"], e["id"])


def sequence(found: Findings, history: History) -> None:
    of, need = found.of, found.need
    rows = history.rows
    drawn = sorted((e["got"][4], e["start"], e["end"], e["id"]) for e in of["transfer"] if "got" in e and (e["style"] != "early" or e["outcome"] == "ok"))
    need(len({row.ticket for row in rows.values()}) == len(rows), "sequence", "the ledger has a value twice")
    began = 0
    for a, b in pairwise(drawn):
        began = max(began, a[1])
        need(a[0] != b[0] and b[2] >= began, "sequence", a, b)
