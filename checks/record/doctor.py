"""Shows that the checker can fail. It doctors a record that passes, in one way at a time, and demands that the named rule is then broken."""

import gc
import multiprocessing
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from check import check
from events import CLONE_RECORD, Event, load
from rules.findings import RULES, Findings
from rules.gateway import troubles
from rules.standby import is_standby

Record = list[Event]
Test = Callable[[Event], object]


def pick(record: Record, kind: str, test: Test = bool, at: float = 0.5) -> Event:
    found = [e for e in record if e["type"] == kind and test(e)]
    return found[int(len(found) * at)]


def ok(record: Record, test: Test = bool, at: float = 0.5) -> Event:
    return pick(record, "transfer", lambda e: e["outcome"] == "ok" and "got" in e and test(e), at)


def read(record: Record, at: float = 0.5) -> Event:
    return pick(record, "read", lambda e: "ledger" not in e and e["conn"].startswith("read-db-1"), at)


def drop_notification(record: Record) -> None:
    """A listener's last notifications may be lost with its connection. So this drops one that a later one for the same account follows."""
    transfers = {e["id"]: e for e in record if e["type"] == "transfer"}
    since = {e["conn"]: e["end"] for e in record if e["type"] == "listening"}
    last = {(e["conn"], transfers[e["id"]]["src"]): e["id"] for e in record if e["type"] == "notified"}

    def leaves_gap(heard: Event) -> bool:
        transfer = transfers[heard["id"]]
        return bool(transfer["sent"] >= since[heard["conn"]] and last[heard["conn"], transfer["src"]] != heard["id"])

    record.remove(pick(record, "notified", leaves_gap, at=0.01))


def show(e: Event, other: Event) -> None:
    e.update({k: other[k] for k in ("accounts", "heads", "pots", "snapshot")})


def add(where: list[Any], key: int, n: int = 1) -> None:
    where[key] += n


def deep(record: Record) -> Event:
    return pick(record, "read", lambda e: "again" in e and e["tables"][0][2])


def last_on_a_connection(record: Record) -> Event:
    conn = read(record)["conn"]
    return [e for e in record if e["type"] == "read" and e["conn"] == conn][-1]


def fork(record: Record) -> None:
    early, late = read(record, 0.4), read(record, 0.6)
    early["heads"], late["heads"] = late["heads"], early["heads"]


def in_window(record: Record) -> None:
    e = ok(record)
    record.append(dict(type="window", conn="run", start=e["sent"] - 0.001, end=e["end"] + 0.001))


def postpone(e: Event, seconds: int, *times: str) -> None:
    for key in times:
        e[key] += seconds


def lose_transfer(record: Record) -> None:
    audit, lost = pick(record, "audit", at=0), ok(record)["id"]
    audit["rows"] = [row for row in audit["rows"] if row[0] != lost]


def overtake(record: Record) -> None:
    first = ok(record, lambda e: e["style"] == "burst")
    second = ok(record, lambda e: e["conn"] == first["conn"] and e["src"] == first["src"] and e is not first)
    i, j = record.index(first), record.index(second)
    record[i], record[j] = second, first


def look(record: Record) -> Event:
    return pick(record, "look", lambda e: e["outcome"] == "ok" and e["got"][0])


def swept(record: Record) -> list[Any]:
    """A sweeper's version, last transaction and sums, as a replica or the writer showed them."""
    return pick(record, "swept", lambda e: e["conn"].startswith("witness"), at=0.8)["heads"][0]


def undo_sweep(record: Record) -> None:
    early = pick(record, "swept", lambda e: e["conn"].startswith("witness"), at=0)
    pick(record, "swept", lambda e: e["node"] == "writer")["heads"] = early["heads"]


def refuse_sweep(record: Record) -> None:
    last = swept(record)[1]
    pick(record, "sweep", lambda e: e["id"] == last).update(outcome="failed")


def drop_reads(record: Record) -> None:
    record[:] = [e for e in record if e["type"] != "read"]


DOCTORS: list[tuple[str, str, Callable[[Record], None]]] = [
    ("lost", "a confirmed transfer leaves the final ledger", lose_transfer),
    (
        "lost",
        "a large transaction that failed is called confirmed",
        lambda r: pick(r, "owner", lambda e: e["outcome"] == "failed" and "sent" in e).update(outcome="ok"),
    ),
    ("refused-landed", "a transfer that landed got 40001", lambda r: ok(r).update(outcome="failed", code="40001")),
    ("phantom", "a stored amount differs", lambda r: add(pick(r, "audit", at=0)["rows"][9], 3)),
    ("twice", "a retry succeeds too", lambda r: r.append(ok(r) | dict(style="retry"))),
    ("not-a-history", "a transfer was given another balance", lambda r: add(ok(r)["got"], 1)),
    ("shown-then-lost", "a read shows a commit that is not in history", lambda r: add(read(r)["accounts"][3], 1)),
    ("no-quorum", "a commit is confirmed on three copies", in_window),
    ("stale", "a read is dated a second later", lambda r: postpone(read(r), 1, "start", "end")),
    ("future", "a read shows later commits", lambda r: show(read(r), read(r, 0.6))),
    ("backwards", "a connection sees an earlier state", lambda r: show(last_on_a_connection(r), read(r, 0))),
    ("overtaken", "two calls of a connection change places", overtake),
    ("shown-then-lost", "a look-up shows a commit that is not in history", lambda r: add(look(r)["got"], 1)),
    ("stale", "a look-up shows an account's first version", lambda r: look(r).update(got=[0, 0])),
    ("orders-disagree", "two reads each lack a commit that the other has", fork),
    ("not-prefix", "the same", fork),
    ("torn", "a read shows half a transfer", lambda r: read(r)["accounts"].__setitem__(0, read(r, 0.45)["accounts"][0])),
    ("pot", "an increment is missing", lambda r: add(read(r)["pots"][0], 1, -1)),
    ("table", "one row of a table differs", lambda r: add(next(iter(deep(r)["tables"][0][2].values())), 1)),
    ("snapshot-moved", "a snapshot's second read differs", lambda r: add(deep(r)["again"][0][0], 0)),
    ("lost-update", "an update is lost among large transactions", lambda r: deep(r).update(crowd=[-7, 0])),
    ("not-serial", "write skew", lambda r: add(next(t for t in pick(r, "audit", at=0)["turns"] if t[2] == 2), 2, -1)),
    ("sequence", "a value is drawn twice", lambda r: ok(r)["got"].__setitem__(4, ok(r, at=0.1)["got"][4])),
    ("status", "a committed id is called aborted", lambda r: pick(r, "status")["answers"].append([ok(r, lambda e: "xid" in e)["xid"], "aborted"])),
    ("xid-snapshot", "pg_current_snapshot is older than its rows", lambda r: read(r).update(snapshot=read(r, 0.4)["snapshot"])),
    ("notify", "a notification is missing", drop_notification),
    ("notify", "a refused transfer is announced", lambda r: pick(r, "notified").update(id=pick(r, "transfer", lambda e: e.get("code") == "23514")["id"])),
    ("stream", "the stream skips a transaction", lambda r: r.remove(pick(r, "streamed", lambda e: e["ledger"] and not e["repeat"]))),
    (
        "stream",
        "a large transaction is streamed without a row",
        lambda r: add(pick(r, "streamed", lambda e: e["heads"] and not e["repeat"])["sums"]["items"], 0, -1),
    ),
    ("stale", "a restore lacks commits from before its moment", lambda r: postpone(pick(r, "restore"), 5, "start")),
    ("error", "a client gets XX000", lambda r: pick(r, "error").update(code="XX000")),
    ("keys", "a row has no parent", lambda r: pick(r, "keys").update(breaches=[["orphan in c1", 3]])),
    ("deposed", "a replica's death deposes the writer", lambda r: r.append(dict(type="kept", before="db-1", after="db-2"))),
    ("answer", "an owner reports a wrong count", lambda r: r.append(dict(type="answer", expected=3, got=2))),
    ("crash", "a node exits by itself", lambda r: r.append(dict(type="fault", what="exited", end=0))),
    ("stuck", "a client never ends", lambda r: r.append(dict(type="hung"))),
    ("restore", "a restore is refused", lambda r: pick(r, "restore").update(type="restore-refused")),
    ("verify", "a check from the command line fails", lambda r: pick(r, "tool").update(code=1)),
    ("vacuous", "nothing was read", drop_reads),
    ("table", "a large delete leaves a row", lambda r: add(swept(r)[2], 0)),
    ("stale", "confirmed large deletes are undone", undo_sweep),
    ("refused-landed", "a large delete that was read had failed", refuse_sweep),
]


def keeper(record: Record, test: Test = bool) -> Event:
    """A step that succeeded, and that no fault came near."""
    spans = troubles(Findings(record))
    return pick(record, "keeper", lambda e: e["outcome"] == "ok" and test(e) and not any(span.meets(e["since"], e["end"]) for span in spans))


def move_tied_session(record: Record) -> None:
    last = {e["conn"]: e for e in record if "process" in e and e["type"] == "keeper"}
    keeper(record, lambda e: e is not last[e["conn"]]).update(tie="advisory lock", process="another")


def notice_switchover(record: Record) -> None:
    spans = troubles(Findings(record))
    steady = pick(record, "look", lambda e: e["conn"].startswith("steady") and not any(span.meets(e["start"] - 0.1, e["end"]) for span in spans), at=0)
    steady.update(outcome="failed", code="57P01")
    record += [dict(type="begin", name="switchover", end=steady["start"] - 0.01), dict(type="healed", end=steady["end"])]


# These need a record that was made with --gateway.
GATEWAY_DOCTORS: list[tuple[str, str, Callable[[Record], None]]] = [
    ("session-changed", "a session has lost a setting", lambda r: keeper(r)["wrong"].append(["SHOW TimeZone", "Asia/Tokyo", "UTC"])),
    ("tie-moved", "a session moves with an advisory lock", move_tied_session),
    ("idle-lost", "an idle session ends", lambda r: keeper(r, lambda e: not e["tie"]).update(outcome="failed", code="57P01", has_ended=True)),
    ("noticed", "a switchover ends a session", notice_switchover),
    ("cancel", "a cancel is lost", lambda r: keeper(r, lambda e: "cancelled" in e).update(cancelled=False)),
]


def standby_read(record: Record, at: float = 0.5) -> Event:
    return pick(record, "read", lambda e: "ledger" not in e and is_standby(e), at)


def freeze_standby(record: Record) -> None:
    first = dict(standby_read(record, 0))
    record[:] = [e for e in record if not (e["type"] == "read" and is_standby(e) and "ledger" in e)]
    for e in record:
        if e["type"] == "read" and is_standby(e):
            show(e, first)


def promote_too_early(record: Record) -> None:
    pick(record, "audit", lambda e: e["node"] == "promoted").update({k: standby_read(record)[k] for k in ("accounts", "heads", "pots")})


# These need a record that was made with --standby.
STANDBY_DOCTORS: list[tuple[str, str, Callable[[Record], None]]] = [
    ("torn", "a standby shows half a transfer", lambda r: standby_read(r)["accounts"].__setitem__(0, standby_read(r, 0.3)["accounts"][0])),
    ("shown-then-lost", "a standby shows a commit that is not in history", lambda r: add(standby_read(r)["accounts"][3], 1)),
    ("vacuous", "a standby stands still", freeze_standby),
    ("stale", "the promoted region lacks old commits", promote_too_early),
    ("two-regions", "the old region commits after the move", lambda r: pick(r, "move-write", lambda e: e["is_after"]).update(outcome="ok")),
    ("lost", "a planned move loses the last commit before it", lambda r: pick(r, "moved")["ids"].pop()),
]


def leak(source: Record, target: Record) -> None:
    """Puts the source's last transfer in the target's final ledger."""
    last = max((e for e in source if e["type"] == "transfer" and e["outcome"] == "ok"), key=lambda e: e["end"])
    pick(target, "audit", at=0)["rows"] += [row for row in pick(source, "audit", at=0)["rows"] if row[0] == last["id"]]


def lose_inherited(parent: Record, clone: Record) -> None:
    inherited = {row[0] for row in pick(parent, "cloned")["rows"]}
    audit, lost = pick(clone, "audit", at=0), ok(parent, lambda e: e["id"] in inherited)["id"]
    audit["rows"] = [row for row in audit["rows"] if row[0] != lost]


# These need a record that was made with --clone. Each is given the parent's record and the clone's.
CLONE_DOCTORS: list[tuple[str, str, Callable[[Record, Record], None]]] = [
    ("stale", "a clone lacks commits from before its moment", lambda p, _: postpone(pick(p, "cloned"), 20, "start")),
    ("future", "a clone has commits from after its moment", lambda p, _: postpone(pick(p, "cloned"), -5, "end")),
    ("torn", "a clone begins with half a transfer", lambda p, _: add(pick(p, "cloned")["accounts"][0], 2)),
    ("lost", "a clone loses a transfer of its own", lambda _, c: lose_transfer(c)),
    ("lost", "a clone loses a transfer that it began with", lose_inherited),
    ("phantom", "a later transfer of the parent's is in the clone", leak),
    ("phantom", "a transfer of the clone's is in the parent", lambda p, c: leak(c, p)),
    ("twice", "a clone takes a key of its parent's", lambda _, c: pick(c, "duplicate", lambda e: e["outcome"] == "refused").update(outcome="ok")),
    ("table", "one row of a clone's table differs", lambda _, c: add(next(iter(deep(c)["tables"][0][2].values())), 1)),
    ("parent-touched", "a clone changes an object of its parent's", lambda _, c: pick(c, "orphaned").update(changed=["an object"])),
    ("parent-touched", "a clone runs its parent's subscription", lambda _, c: add(pick(c, "subscriber")["accounts"][0], 0)),
    ("stuck", "a clone stops with its parent", lambda _, c: postpone(pick(c, "orphaned"), 600, "start")),
]


def of_parent(doctor: Callable[[Record], None]) -> Callable[[Record, Record], None]:
    return lambda parent, _: doctor(parent)


def broken_by(doctor: Callable[[Record, Record], None], record: Record, clones: Record) -> list[str]:
    doctor(record, clones)
    return sorted({name for name, _ in check(record, clones).broken})


# Forked processes find their work here, since it cannot be pickled.
TRIALS: list[Callable[[], list[str]]] = []


def run_trial(number: int) -> list[str]:
    return TRIALS[number]()


def main() -> None:
    gc.disable()  # it would walk the whole record again and again
    original, clones = load(Path(sys.argv[1])), load(Path(sys.argv[1], CLONE_RECORD))
    if check(original, clones).broken:
        sys.exit("the record must pass as it is")
    assert {case[0] for case in [*DOCTORS, *GATEWAY_DOCTORS, *STANDBY_DOCTORS, *CLONE_DOCTORS]} == set(RULES), "each rule needs a case"
    cases = DOCTORS + GATEWAY_DOCTORS * any(e["type"] == "keeper" for e in original)
    cases += STANDBY_DOCTORS * any(e["type"] == "moved" for e in original)
    doctors = [(rule, what, of_parent(doctor)) for rule, what, doctor in cases] + CLONE_DOCTORS * bool(clones)
    TRIALS.extend(partial(broken_by, doctor, original, clones) for *_, doctor in doctors)
    missed = 0
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:  # each case spoils its own process's copy of the record
        for (rule, what, _), broken in zip(doctors, pool.imap(run_trial, range(len(doctors))), strict=True):
            missed += rule not in broken
            print("caught" if rule in broken else "MISSED", f"{what}: {' '.join(broken)}", flush=True)
    print(f"{len(doctors) - missed} of {len(doctors)} caught")
    sys.exit(bool(missed))


if __name__ == "__main__":
    main()
