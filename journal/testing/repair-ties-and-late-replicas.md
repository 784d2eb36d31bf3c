# Repair, ties, late replicas and concurrent DDL

## Finds
- [W6001](../bugs/W6001-a-running-routine-keeps-an-enums-old-labels.md) (wrong): a running routine assigns by an enum's old labels.
- [W6002](../bugs/W6002-a-nearly-full-voter-is-never-replaced.md) (hang): one nearly full disk and the loss of a zone stop inserts, beside empty spares.
- [W6003](../bugs/W6003-a-voter-that-gets-no-log-is-never-replaced.md) (hang): a voter that answers but gets no log keeps its seats.
- [W6000](../bugs/W6000-a-failover-ends-a-report-that-is-one-request.md) (promise): a failover ends a replica's report that is one request.

## What held
- Five runs of transfers beside concurrent DDL, on 9 to 12 storage nodes, with 163 rounds of faults. Three had etcd, with lost zones and nodes, drains, old disks and old metadata. Two had cut and one-way links.
  All 106,474 acknowledged transfers were on every database node, and none of 3,909 refused ones. No read was torn or stale, and `verify` passed. Three runs were restored from their archives, with every transfer.
- Commits resumed in 160 of those rounds. Two of the others met W6003, and the third is the first lead. A volume of one group gained two for its tie, and no more in 39 rounds.
- 45 hand-overs with a paused etcd, successor, writer or three storage nodes lost no commit. None of 29,360 sequence values repeated or went back, and no two of 2,413 holds of an advisory lock overlapped.
- 600 schedules of 25 kinds of statement, beside `ADD VALUE`, `RENAME VALUE` and concurrent index changes and detaches, left no orphan, duplicate or wrong index. In 150 of them a `REINDEX` of a partitioned table was refused.
- The fix of W5100: 46 transactions on a cut-off replica read nothing that had been revoked.
- Four fillings of small disks, three with `standbys = "always"`, refused no insert while a standby was kept.

## Leads
- A node of a zone of four was in every group, it seems, a second or two after that zone's return. Another zone and that node were then lost, and commits waited (once). The documents allow that only for a zone of three.
- A `ROLLBACK` of a `REPEATABLE READ` transaction on a late replica waits with the other requests, for up to ten seconds.
- A statement that is under way at an `ADD VALUE` lacks the label in `enum_range` and in casts from text, though a volatile function can return it.
- After `RENAME VALUE`, held cursors and variables still print the old name, and a prepared statement that spells it gets `22P02`.
- Not tried: etcd with several members or slow links, and a learner whose copy keeps failing after some bytes, which counts as progress.
