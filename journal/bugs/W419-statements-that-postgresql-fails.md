# W419: `DO NOTHING` and a cascade succeed where PostgreSQL fails (partly mended)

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
`transaction/conflicts.rs`). That takes no lock. It is left out if another row has the new one's primary key and that is an arbiter, as PostgreSQL stops there.
Once the snapshot is older than the last 128 MB of commits, the values still decide. A stored row has no version, so an exact answer would need
another format, and going by the page would fail inserts that PostgreSQL accepts.

### The open update: two attempts, both undone
Both waited only above `READ COMMITTED`, and both gave the schedule PostgreSQL's answer.
1. The insert took the row's `Share` lock for an instant. That also waits for a mere `FOR UPDATE`, which PostgreSQL passes.
   When that holder went on to update a row of the inserter's, one of the two got `40P01`, where PostgreSQL commits both.
2. Each update of a table with a secondary unique key took a second lock, which said that the row was written, and the insert waited for that one.
   This passed a `FOR UPDATE`. But if the writer deleted the row during the wait and committed, the insert failed with `40001`, where PostgreSQL inserts its row.
   The snapshot still has the old row under that key, and an index here cannot show both. Every such update would also pay for the lock, at any level.

Both also deadlocked when the new row met one row by its primary key and another, with an open update, by a secondary key. That showed a further difference,
which is older and still open: secondary arbiters are tried first, where PostgreSQL begins with the oldest index, as a rule the primary key. So the wrong one
of the two rows is checked for changes, which can omit a `40001` or add one. A third attempt, on top of the second, checked the primary key's row in that case.
It ended that deadlock and gave PostgreSQL's answers for committed updates. It was undone as it failed with `40001` if that row had changed and was
being deleted, where PostgreSQL waits and succeeds. It cannot wait there by the row's lock without the first attempt's deadlock.

### The mere lock on a primary key's row: mostly mended
A conflict on the primary key alone had the first attempt's fault already, at every level: it waited for a mere `FOR UPDATE`, and could so get `40P01`.
The insert took the row's lock before it looked, and a lock does not say whether its holder has written the row.

Each transaction now sets one of 4,096 bits for each key that it writes or increments (the engine's `lock/written.rs`). If others hold the row's lock and none
has its bit, `DO NOTHING` reads the newest committed row without a lock, and its reply waits for that row to be durable. In every other case, and if there
is no such row, it goes the old way. So nothing is ever inserted without the lock.

It still waits needlessly in three cases, and no fix of these was built:
- The holder wrote the row and rolled that back to a savepoint. Bits are cleared only when the transaction ends.
- Another of the holder's writes has the same bit. The chance is 1% after 40 writes, and 50% after 2,800.
- The insert was already waiting for a writer, and a mere locker got the row before it.

The filter was not tried on the open update of the section above.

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

Two needless `40001`s, which an update of a value gave already, now follow an update that changed none too. A retry cures both.
- The new row meets two rows by two secondary keys, and the older index has been rebuilt by `REINDEX CONCURRENTLY` or a change of type. PostgreSQL then tries it last.
- The transaction has itself widened an `int` column to `bigint` after the other's update. PostgreSQL rewrites the table, and takes its rows for the transaction's own.

For the filter of written rows, at any level, each write sets a bit, each client has 520 more bytes, and `DO NOTHING` looks into the lock table once more for each row. That was not measured.

A review found one gap that it did not reproduce. If a commit lands between the look at the newest commits and the search, the `40001` may be sent before that commit is durable,
and is then needless if the commit is lost. The same review raced 24 clients at all three levels, through 12 kills and 6 pauses of the writer. Each of 137,505 skipped rows had been there.

## Test
In `crates/server/tests/schedules/old_snapshots.txt`, "a conflict sees an update that changed no value" and the two schedules after it fail without the fix.
The next two show what must not fail. Of those that begin "a conflict on the primary key", the first three and the one with many locked rows fail without the filter, and those that say
"waits" show that an open write is still waited for. In the engine, `a_duplicate_found_behind_a_mere_lock_waits_for_its_commit` covers durability.
With the filter, 6,000 generated schedules broke no rule, nor did 8,000 more in which every upsert was made a `DO NOTHING`.
Those marked W419 are still open, and have both answers.
`news_of_a_rewritten_row_waits_for_its_commit`, in the engine's `tests/engine/durability.rs`, fails with the first form, which did not make
the error wait for a commit that came just after the conflict was found. No test bounds the time.
