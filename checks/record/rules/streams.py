"""Logical replication gives each commit of the history, whole and in order, and repeats it only unchanged."""

from collections import Counter

from events import Event
from rules.findings import Findings
from rules.history import ACCOUNTS, POT, History, LedgerRow


def streamed(found: Findings, history: History) -> None:
    of, need = found.of, found.need
    rows, chain = history.rows, history.chain
    reached: Counter[int] = Counter()  # each counter's version
    sent: dict[int, Event] = {}  # each transaction's content, by its LSN
    position: dict[str, int] = {}  # by connection
    levels, began = [[POT // 2, 0], [POT // 2, 0]], 0
    for e in of["streamed"]:
        content = {k: e[k] for k in ("ledger", "accounts", "heads", "pots", "turns", "changes")}
        need(e["lsn"] > max(e["named"], position.get(e["conn"], 0)) and not e["odd"], "stream", e)
        position[e["conn"]] = e["lsn"]
        if e["repeat"]:
            need(sent.get(e["lsn"]) == content, "stream", "a repeat differs", e)
            continue
        sent[e["lsn"]] = content
        for c, version, last in [[a[0], a[2], a[3]] for a in e["accounts"]] + [[ACCOUNTS + h[0], *h[1:]] for h in e["heads"]]:
            if need(version == reached[c] + 1 and (t := chain[c].get(version, {})).get("id") == last, "stream", "skips, or has no commit", c, reached[c], e):
                need(t["outcome"] != "ok" or t["end"] >= began, "stream", "out of order", e)
                began = max(began, t["sent"])
                need(
                    c < ACCOUNTS or t["sums"] == e["sums"],
                    "stream",
                    "the mirror differs",
                    last,
                    [(k, s, e["sums"][k]) for k, s in t.get("sums", {}).items() if s != e["sums"][k]],
                )
            reached[c] = version
        for row in (ledger := list(map(LedgerRow._make, e["ledger"]))):
            pot = levels[row.src % 2] = [levels[row.src % 2][0] + row.fee, levels[row.src % 2][1] + 1]
            need(0 <= pot[0] <= POT, "pot", e)
            need(ledger == [rows.get(row.id)] and len(e["accounts"]) == 2 and e["pots"] == [[row.src % 2, *pot]], "stream", "not a whole transfer", e)
    if "stream" not in of["settings"][0]["without"]:
        need(
            all(reached[c] == max(chain[c]) for c in history.counters) and sorted(t for c in sent.values() for t in c["turns"]) == sorted(history.turns | {-1}),
            "stream",
            "it lacks commits",
        )
