"""What the database says of transaction ids must agree with the history."""

import bisect

from rules.findings import Findings
from rules.history import History


def given(found: Findings) -> list[tuple[int, int]]:
    """Each transaction id, in order, with the transfer that took it."""
    return sorted((e["xid"], e["id"]) for e in found.of["transfer"] if "xid" in e)


def statuses(found: Findings, history: History) -> None:
    of, need = found.of, found.need
    with_xid = given(found)
    xids = dict(with_xid)
    need(len(xids) == len(with_xid), "status", "an id was given twice")
    for e in of["status"]:
        for xid, answer in e["answers"]:
            if xid in xids:
                t = history.landed.get(xids[xid])
                found.counts["status-answers"] += 1
                need(
                    {"committed": t and t["sent"] <= e["end"], "aborted": not t, "in progress": not (t and t["outcome"] == "ok" and t["end"] < e["start"])}.get(
                        answer
                    ),
                    "status",
                    e["conn"],
                    e["start"],
                    xid,
                    answer,
                    t,
                )


def snapshots(found: Findings, history: History) -> None:
    of, need = found.of, found.need
    rows = history.rows
    with_xid = given(found)
    for e in of["read"]:
        low, high, running = e["snapshot"].split(":")
        running = set(map(int, filter(None, running.split(","))))
        for xid, t in with_xid[max(0, bisect.bisect(with_xid, (int(low),)) - 10) : bisect.bisect(with_xid, (int(high),)) + 10][-200:]:
            if t in rows and e["node"] != "mirror":
                need(
                    (xid < int(high) and xid not in running) == (e["accounts"][rows[t].src][0] >= rows[t].src_version),
                    "xid-snapshot",
                    e["conn"],
                    e["start"],
                    e["snapshot"],
                    xid,
                )
