# A try of the session's lifetimes, congested repair and the archive's maintenance

A model that had written none of the three changes tried to break them, on a crowded machine.

## [A session's state](../session-lifetimes.md): it held
Random sessions sent 32,100 requests to the new code and to 24123688, and every reply was the same. They mixed both protocols, pipelines, savepoints, `AND CHAIN` in failed blocks, procedures
that commit in loops and under DDL, exception blocks in definers' and immutable functions, deferred keys and triggers, `NOTIFY`, cursors and concurrent builds.
A subscriber gave the same rows as its source on both, across a conflict that disabled it and a concurrent build. Replicas and recovery from a panic were only read.

PostgreSQL 15 was compared up to each session's first difference, for some 13,000 requests. These differences are all in 24123688 too:
- After a failed block, `AND CHAIN` keeps the modes that `BEGIN` gave. PostgreSQL returns to those from before it.
- `REINDEX CONCURRENTLY` is refused in a read-only transaction, and `DEFERRABLE` is accepted after a query or in a savepoint.
- Where two errors apply, another may come first. Some errors leave a failed block, as the manual says.
- In one session `CREATE INDEX CONCURRENTLY IF NOT EXISTS` failed on a row where PostgreSQL's succeeded, and in another `BEGIN` took an isolation level that PostgreSQL refused. Neither was traced.

Twelve leaks were planted in turn, to see whether `lifetimes.rs` can fail.

| The leak | As written | Now |
|---|---|---|
| Notifications, deferred checks, exports, `has_queried` or the id outlive the transaction | Caught | Caught |
| Notifications or read-only mode outlive a savepoint | Caught | Caught |
| New labels or `has_savepoint` outlive the transaction | Missed | Caught |
| `SET CONSTRAINTS` outlives a savepoint | Missed | Caught |
| A failed block forgets its modes before `AND CHAIN` | Missed | Caught |
| New labels outlive a savepoint | Missed | No check was added |

## [Congested repair](../congested-repair.md): safe, but slower under loss
A pull's answer has every header that its taker uses. The source reads its durable point once, and lists the header of each given slice above it, from the same map as before.
The taker never read any other header, and it stops at a slice above the durable point that has none, so a missing one could only cost time.

Repair ended and the audit passed in all 24 runs with lost messages, distant takers or a source whose disk hung for 5 s. Half of them also lost the writer.
With a narrow link or a hung source it was mostly faster than without the empty steps. With lost messages on a wide link it was slower ([W8751](../bugs/W8751-lost-messages-slow-urgent-repair.md)).
The model check passed, and so did 400 seeds from 87500000. After both fixes, 400 seeds from 87600000 passed.

## The archive's maintenance: one history broke it
Copies that take turns left a group with no merges and no base ([W8750](../bugs/W8750-rotating-archivers-left-a-group-unmaintained.md)). Merges went on with a failover after every round,
and in stores that were slow, failed a fifth of the requests or lost a tenth. An idle group is taken on at a node's second round at the latest, by reading.
Collection falls to the node that publishes, which did not change.
