# W1102: after an enum gains a label, an older snapshot gets XX001 on sound data

Found by a model testing isolation and locks.

## How it showed
**Promise:** P98. **Needs:** plain use at `REPEATABLE READ`, beside a migration.
**Shows:** after the snapshot a label is added, and rows get it. `FOR KEY SHARE` of such a row, in a table with a unique column, gives `XX001`. So does deleting its parent. PostgreSQL gives the row, and `23503`. **Control:** the label is older than the snapshot.

## Cause
`Locker::lock` and `confirm_no_key_update` in `crates/sql/src/exec/lock.rs` decode the newest version with the snapshot's labels. `confirm_unaltered` in `crates/catalog/src/store.rs` looks only for swapped labels.

## Fix
Where a lock or a foreign key reads a row that is newer than the snapshot, and cannot decode it after an enum's labels have changed, the error is `40001`. A retry has the labels, and
reports real damage as such. PostgreSQL needs no retry. Refusing every write to the table after a new label was dropped as too wide.

W1103's fix replaced this. The label is now read, and no retry is needed.

## Test
`crates/sql/tests/schedules/newer_labels.txt`.
