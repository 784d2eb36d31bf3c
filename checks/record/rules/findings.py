"""The rules' names, and what has been found against them."""

from collections import Counter, defaultdict

from events import Event

RULES = {
    "lost": "a confirmed commit is in the final state",
    "refused-landed": "a transaction that was refused left nothing",
    "phantom": "what is stored is what a client sent",
    "twice": "a key commits once",
    "not-a-history": "each account's versions and balances form one history",
    "shown-then-lost": "what a client was shown is in that history",
    "no-quorum": "nothing is confirmed while only three storage nodes can write",
    "stale": "a read or a restore has every commit confirmed before it",
    "future": "a read or a restore has no commit sent after it",
    "not-prefix": "a read that has a commit has all that were confirmed before that was sent",
    "orders-disagree": "of two reads, one has everything that the other has",
    "backwards": "a connection's reads never go back",
    "overtaken": "a connection's pipelined calls commit in its order",
    "lost-update": "contended rows hold the sum of all that was added to them",
    "torn": "a read has each transfer wholly or not at all",
    "pot": "a commutative column has each increment, and keeps its bounds",
    "table": "a table equals its model, through every index",
    "snapshot-moved": "a snapshot gives the same answer again",
    "answer": "a statement's answer equals the model's",
    "not-serial": "SERIALIZABLE and advisory locks give a serial order",
    "sequence": "a sequence's values are unique, and rise with time",
    "status": "pg_xact_status agrees with the history",
    "xid-snapshot": "pg_current_snapshot agrees with the rows read",
    "notify": "notifications are of commits, once each, in order and without gaps",
    "stream": "the stream has each commit, whole and in order",
    "restore": "a restore to a noted moment succeeds",
    "verify": "the checks of tables, storage and backups find nothing",
    "error": "clients get only the errors that they must expect",
    "crash": "no node panics, exits by itself or ignores SIGTERM",
    "stuck": "commits resume, repair ends, and no client hangs",
    "keys": "every snapshot keeps foreign and unique keys",
    "deposed": "a fault of a replica or of one etcd member does not depose the writer",
    "session-changed": "a session on a gateway keeps its settings, prepared statements and all else that it holds, or ends",
    "tie-moved": "a session with state that cannot move, or whose password has changed, stays on its node",
    "idle-lost": "an idle session on a gateway outlives its node",
    "noticed": "a switchover gives a gateway's clients no error",
    "cancel": "a cancel through a gateway reaches its statement",
    "two-regions": "after a planned move, the old region takes no commit",
    "parent-touched": "a clone changes nothing in its parent's archive, and runs none of its subscriptions",
    "vacuous": "the run did enough to be judged",
}


class Findings:
    def __init__(self, record: list[Event]) -> None:
        self.record = record
        self.broken: list[tuple[str, str]] = []  # each rule with its evidence
        self.counts: Counter[str] = Counter()
        self.of: dict[str, list[Event]] = defaultdict(list)  # by type
        for e in record:
            self.of[e["type"]].append(e)
            self.counts[e["type"] + (":" + e["outcome"] if "outcome" in e else "")] += 1
        self.counts["answers"] = sum(e["answers"] for e in self.of["owner"])

    def need(self, holds: object, rule: str, *evidence: object) -> bool:
        if not holds:
            self.broken.append((rule, " ".join(map(str, evidence))))
        return bool(holds)
