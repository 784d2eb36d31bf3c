"""The one history of commits that the first audit implies, and the rules that tie outcomes to it."""

from collections import defaultdict
from typing import NamedTuple

from events import Event
from rules.findings import Findings

ACCOUNTS, OPENING, POT = 24, 1000, 60


class LedgerRow(NamedTuple):
    id: int
    src: int
    dst: int
    amount: int
    src_version: int
    dst_version: int
    fee: int
    ticket: int

    def versions(self) -> list[tuple[int, int]]:
        return [(self.src, self.src_version), (self.dst, self.dst_version)]


class State(NamedTuple):
    """What a version of an account implies: its balance, and the totals of the transfers that it was the source of."""

    balance: int
    transfers: int
    ids: int
    fees: int


class History:
    """A counter is an account or, from ACCOUNTS on, an owner. Each commit raises the versions of its counters by one."""

    def __init__(self, found: Findings) -> None:
        self.of, self.need, self.audit = found.of, found.need, found.of["audit"][0]
        self.counters = range(ACCOUNTS + len(self.audit["heads"]))
        self.turns: set[int] = {row[0] for row in self.audit["turns"]}
        self.rows: dict[int, LedgerRow] = {}  # by id
        self.landed: dict[int, Event] = {}  # by id
        # These four are indexed by a counter and then by its version.
        self.chain: dict[int, dict[int, Event]] = defaultdict(lambda: {0: dict(id=0, sent=0, end=0, outcome="ok", sums={})})  # the attempt that made it
        self.state: dict[int, list[State]] = {}
        self.acked: dict[int, list[float]] = {}  # the first acknowledgment of it or of a later one
        self.latest: dict[int, list[float]] = {}  # the last sending of it or of an earlier one
        self.trace_transfers()
        self.trace_owners()
        self.judge_outcomes()
        self.is_whole = all(map(self.replay, self.counters))

    def made(self, counter: int, version: int, last: int) -> bool:
        """Whether the transaction `last` made this version."""
        return self.chain[counter].get(version, {}).get("id") == last

    def trace_transfers(self) -> None:
        need, rows = self.need, self.rows
        attempts = defaultdict(list)
        for e in self.of["transfer"]:
            attempts[e["id"]].append(e)
        for row in map(LedgerRow._make, self.audit["rows"]):
            need(row.id not in rows, "twice", row)
            rows[row.id] = row
            need(row.id in attempts and all(getattr(row, k) == attempts[row.id][0][k] for k in ("src", "dst", "amount", "fee")), "phantom", row)
        for t, tries in attempts.items():
            oks = [e for e in tries if e["outcome"] == "ok"]
            need(len(oks) < 2, "twice", tries)
            need(t in rows or not any(e.get("code") == "23505" for e in tries), "shown-then-lost", tries)
            if t not in rows:
                need(not oks, "lost", tries)
                continue
            need(any(e["outcome"] != "failed" for e in tries), "refused-landed", tries)
            e = self.landed[t] = {"sent": tries[0]["start"]} | (oks or tries)[0]
            for account, version in rows[t].versions():
                need(self.chain[account].setdefault(version, e) is e, "not-a-history", "two transfers made", account, version)

    def trace_owners(self) -> None:
        by_id = {e["id"]: e for e in self.of["owner"]}
        for o, (version, last) in enumerate(self.audit["heads"]):
            while version and self.need(by_id.get(last, {}).get("version") == version, "phantom", "owner", o, version, last):
                e = self.chain[ACCOUNTS + o][version] = self.landed[last] = {"sent": by_id[last]["start"]} | by_id[last]
                version, last = e["saw"]

    def judge_outcomes(self) -> None:
        tally = set(self.audit.get("tally", []))
        for e in self.of["owner"] + self.of["turn"] + self.of["crowd"]:
            there = e["id"] in self.landed or e["id"] in self.turns or e["id"] in tally
            self.need(there or e["outcome"] != "ok", "lost", e["conn"], e["id"])
            self.need(not there or e["outcome"] != "failed", "refused-landed", e["conn"], e["id"], e.get("code"))

    def replay(self, c: int) -> bool:
        chain, top = self.chain[c], max(self.chain[c])
        if not self.need(len(chain) == top + 1, "not-a-history", "a version is missing of", c):
            return False
        balance, n, ids, fees, sent = OPENING, 0, 0, 0, 0
        self.state[c], self.latest[c] = [], []
        for v in range(top + 1):
            e = chain[v]
            if c < ACCOUNTS and v:
                is_source = e["src"] == c
                balance += -e["amount"] if is_source else e["amount"]
                n, ids, fees = n + is_source, ids + e["id"] * is_source, fees + e["fee"] * is_source
                self.need(balance >= 0 and ("got" not in e or e["got"][0 if is_source else 2 :][:2] == [v, balance]), "not-a-history", c, v, balance, e)
            self.state[c].append(State(balance, n, ids, fees))
            self.latest[c].append(sent := max(sent, e["sent"]))
        self.acked[c] = [float("inf")] * (top + 2)
        for v in range(top, 0, -1):
            self.acked[c][v] = min(self.acked[c][v + 1], chain[v]["end"] if chain[v]["outcome"] == "ok" else float("inf"))
        return True
