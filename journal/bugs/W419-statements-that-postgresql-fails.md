# W419: `DO NOTHING` and a cascade succeed where PostgreSQL fails

## How it showed
A comparison with PostgreSQL of the fixes for W417 and W418 found three differences, all older than those fixes.
1. `ON CONFLICT DO NOTHING` on a secondary key does not wait for an open update of the row's other columns. PostgreSQL waits, and above `READ COMMITTED` fails with `40001` if that commits.
2. On any key it overlooks an update since the snapshot that changed no value. PostgreSQL fails with `40001` above `READ COMMITTED`.
3. A transaction inserts rows that refer to each other with `ON UPDATE CASCADE`, and then changes all their keys. PostgreSQL fails with `23503`, though it succeeds if the rows were committed first.

The first two skip a row whose key is indeed taken, and the third leaves every child with its parent.

## Cause
The insert waits only for writers of the index's entry, which such an update leaves alone, and the check compares values and not versions.
In the third case PostgreSQL seems to check a row of its own transaction again though its reference is unchanged, before the cascade has reached it.

## Fix
### The update that changed no value: mended
Above `READ COMMITTED`, `DO NOTHING` now also searches the commits since the snapshot for a write of the row (`is_known_to_be_rewritten` in the engine's
`transaction/conflicts.rs`). That takes no lock.
Once the snapshot is older than the last 128 MB of commits, the values still decide. A stored row has no version, so an exact answer would need
another format, and going by the page would fail inserts that PostgreSQL accepts.

### The open update: mended, after two attempts that were undone
Both waited only above `READ COMMITTED`, and both gave the schedule PostgreSQL's answer.
1. The insert took the row's `Share` lock for an instant. That also waits for a mere `FOR UPDATE`, which PostgreSQL passes.
   When that holder went on to update a row of the inserter's, one of the two got `40P01`, where PostgreSQL commits both.
2. Each update of a table with a secondary unique key took a second lock, which said that the row was written, and the insert waited for that one.
   This passed a `FOR UPDATE`. But if the writer deleted the row during the wait and committed, the insert failed with `40001`, where PostgreSQL inserts its row.
   The snapshot still has the old row under that key, and an index here cannot show both. Every such update would also pay for the lock, at any level.

Both also deadlocked when the new row met one row by its primary key and another, with an open update, by a secondary key. That showed a further difference,
which is older: secondary arbiters were tried first, where PostgreSQL begins with the oldest index, as a rule the primary key. So the wrong one
of the two rows was checked for changes, which could omit a `40001` or add one. A third attempt, on top of the second, checked the primary key's row in that case.
It ended that deadlock and gave PostgreSQL's answers for committed updates. It was undone as it failed with `40001` if that row had changed and was
being deleted, where PostgreSQL waits and succeeds. It cannot wait there by the row's lock without the first attempt's deadlock.

The fix uses the filter of written rows that the next section describes. Above `READ COMMITTED`, the insert takes the row's `Share` lock for an instant only if a holder
may have written the row (`wait_for_writer`). If that writer deletes a row of the snapshot, the answer is still the second attempt's `40001`. That was kept,
because the old answer, a skipped row, was not PostgreSQL's either, and any insert of such a key fails so.

### The order of the keys: mostly mended
Above `READ COMMITTED`, `DO NOTHING` looks at the primary key before the first secondary arbiter that is newer, and waits there in the same way.
`REINDEX CONCURRENTLY` and a change of type move a secondary index to the end of its table's list, as PostgreSQL gives it a new oid. The primary key is not in that list,
and its place goes by oids, which stay. So it is wrong once the primary key, or an index older than it, has been rebuilt. An exact order needs a new field in the catalog's format, which was not built.

### The widened column: partly mended
If the transaction has itself widened an integer column, an update that changed no value is overlooked, since PostgreSQL has rewritten the table. One that changed a value
still gives `40001`. PostgreSQL's rewrite shows the new value to the old snapshot, and here the row would be skipped for a version that the transaction cannot see.

### The mere lock on a primary key's row: mostly mended
A conflict on the primary key alone had the first attempt's fault already, at every level: it waited for a mere `FOR UPDATE`, and could so get `40P01`.
The insert took the row's lock before it looked, and a lock does not say whether its holder has written the row.

Each transaction now sets one of 4,096 bits for each key that it writes or increments (the engine's `lock/written.rs`). If others hold the row's lock and none
has its bit, `DO NOTHING` reads the newest committed row without a lock, and its reply waits for that row to be durable. In every other case, and if there
is no such row, it goes the old way. So nothing is ever inserted without the lock.

A rollback to a savepoint makes the filter anew from the writes that are left, if those are at most 1,024. Beyond that each rollback would cost too much.
It still waits needlessly in that case and in two more:
- Another of the holder's writes has the same bit. The chance is 1% after 40 writes, and 50% after 2,800. A larger filter only moves those numbers.
- The insert was already waiting for a writer, and a mere locker got the row before it. A cure was built and undone, as told below.

### A `40001` wherever the answer is in doubt: built, and undone
Two cases above miss a `40001` and skip the row. A change made `DO NOTHING` fail in both.
1. From a snapshot older than the last 128 MB of commits, any write to the row's leaf since the snapshot gave `40001`, as it does for an `UPDATE`. So did a commit
   from just before the snapshot, if it had not yet reached the leaf.
2. A rebuilt primary key leaves no trace, so the order of the keys is in doubt for every table. If the primary key and the first secondary arbiter with a conflict met two rows,
   both were checked, and a committed change of either gave `40001`. Only one was waited for.

That ended both missed failures, but added needless ones where the code had agreed with PostgreSQL. In the first three lines of this table, 5% of 1,000 rows were updated
after each snapshot, and both upper levels gave the same counts. The first retry succeeded every time.

| Inserts | `40001`s in PostgreSQL | Without the change | With it |
|---|---|---|---|
| 600 with both keys of one row | 23 | 23 | 23 |
| 600 with one row's primary key and a free unique key | 23 | 23 | 23 |
| 600 with the keys of two rows | 23 | 23 | 49 |
| 1,000 for unchanged rows, from a snapshot 300 MB old, after 10 of 100,000 narrow rows were updated | 0 | 0 | 93 |

The last count would approach all of them on a table that is written everywhere. Three schedules that had PostgreSQL's answer, for two rows and no rebuild, had to be changed to expect the failure.
The change was undone because the old bug is the smaller one: it only skips a row whose key is indeed taken, and needs a very old snapshot or a rebuilt index.

### Passing a lock that was granted during the wait: built, and undone
The wait for a writer became a kind of its own in the lock table. It ended at its next check for deadlock, within a second, if no holder had the row's bit, and until then the search
for a deadlock did not follow it to such a holder. The insert then read the newest committed row without a lock. That gave the schedule PostgreSQL's answer, and another schedule showed a real
deadlock still being found. Eight clients raced inserts, deletes, updates and locks of six rows for 8 s: the 1,980 commits added up to the rows that were left, and no wait hung.

No fault was seen in it. It was undone because it changed the search for deadlocks, on which every transaction relies, and nobody but its author had checked it.
The bug that it ended is a needless wait, or at worst a `40P01` that can be retried.

### The cascade: one attempt, undone
An update of a row that the transaction had written queued a check of its unchanged reference to the same table, as PostgreSQL does. That gave the schedule's `23503`.
But it also refused `(4, null), (3, 4)`, a parent inserted before its child, which PostgreSQL accepts. PostgreSQL skips the check if the cascade reaches
the child first, so its answer goes by the order of its scan: the same `UPDATE` of those two rows succeeded there with a sequential scan, and failed with an
index scan. Rows here are kept in the order of their keys. To match it would take PostgreSQL's heap order and its choice of plan, and anything less refuses sound updates.

## Cost
Above `READ COMMITTED` each skipped row costs one more read. If its leaf was written since the snapshot, it also costs the search of the later commits
that an `UPDATE` of the row makes. The first form of the fix searched for every row. These times are from a busy machine.

| Rows skipped, and commits since the snapshot | Before | First form | Now |
|---|---|---|---|
| 100,000, and none | 0.1 s | 0.2 s | 0.2 s |
| 100,000, and 20,000 of one row in another table | 0.2 s | 24 s | 0.2 s |
| 100,000, and 2,000 of 300 rows in another table | 0.1 s | Over 40 s | 0.1 s |
| 9,500, and 3,001, of which one wrote in every leaf | 0.05 s | 0.8 s | 0.6 s |

The last case still grows as rows times commits, and an `UPDATE` of those rows takes as long. `statement_timeout` ended the first form on time.

Above `READ COMMITTED`, an insert with both kinds of arbiter reads its primary key once more. The filter's needless waits now reach a conflict on a secondary key there too,
which never waited for the row before. A rollback to a savepoint that undoes a write goes through up to 1,024 others. None of this was measured.
Ten clients that paid by idempotency keys, and took their locks in opposite orders on purpose, made every payment once, through kills and pauses of the writer and a lost quorum.
In one run of 12 s without faults at each of the two upper levels, the wait about doubled their deadlocks, from 48 and 34 to 89 and 82. PostgreSQL waits there too.

For the filter of written rows, at any level, each write sets a bit, each client has 520 more bytes, and `DO NOTHING` looks into the lock table once more for each row. That was not measured.

A review found one gap, which is [W561](W561-a-conflict-told-of-a-commit-too-early.md). The same review raced 24 clients at all three levels, through 12 kills and 6 pauses of the writer. Each of 137,505 skipped rows had been there.

## Test
In `crates/server/tests/schedules/old_snapshots.txt`, "a conflict sees an update that changed no value" and the two schedules after it fail without the fix.
The next two show what must not fail. Of those that begin "a conflict on the primary key", the first three and the one with many locked rows fail without the filter, and those that say
"waits" show that an open write is still waited for. In the engine, `a_duplicate_found_behind_a_mere_lock_waits_for_its_commit` covers durability.
With the filter, 6,000 generated schedules broke no rule, nor did 8,000 more in which every upsert was made a `DO NOTHING`.
Those that begin "a conflict with two rows" cover the order of the keys, and those on "an open update" the wait.
Those marked W419 are still open, and have both answers. There is one for each case above, and for a rebuilt primary key and a rebuilt older index there is one for each direction.
`news_of_a_rewritten_row_waits_for_its_commit`, in the engine's `tests/engine/durability.rs`, fails with the first form, which did not make
the error wait for a commit that came just after the conflict was found. No test bounds the time.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
