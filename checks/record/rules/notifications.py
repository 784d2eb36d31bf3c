"""A listener hears only of commits, and of each once, in order and without gaps."""

from collections import Counter, defaultdict

from rules.findings import Findings
from rules.history import History


def delivered(found: Findings, history: History) -> None:
    of, need = found.of, found.need
    rows, landed, chain = history.rows, history.landed, history.chain
    heard = defaultdict(list)
    since = {e["conn"]: e["end"] for e in of["listening"]}
    for e in of["notified"]:
        if need(e["id"] in rows and e["id"] in landed and landed[e["id"]]["tell"] and landed[e["id"]]["sent"] <= e["end"], "notify", "of no commit", e):
            heard[e["conn"]].append(e["id"])
    for conn, ids in heard.items():
        reached: Counter[int] = Counter()
        for t in ids:
            for account, version in rows[t].versions():
                need(version > reached[account], "notify", "twice or out of order", conn, t)
                for v in range(version - 1, reached[account], -1):
                    if (e := chain[account][v])["sent"] < since[conn]:
                        break
                    need(not e["tell"], "notify", "a gap", conn, e)
                reached[account] = version
