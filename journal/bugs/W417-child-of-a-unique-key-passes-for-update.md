# W417: a child that refers to another key than the primary one does not lock its parent's row (not mended)

## How it showed
A foreign key referred to a unique column that was not the parent's primary key. One transaction locked the parent `FOR UPDATE` and updated it. While that
was open, another inserted a child. PostgreSQL made the insert wait, and above `READ COMMITTED` then failed it with `40001`. Ledgerline accepted it at once.
Nor did an open child keep out a `FOR UPDATE` of its parent. So an application that closes an account under `FOR UPDATE` does not hold off such a charge.
No orphan comes of it: a delete of that parent waits for the child and fails with `23503`. This is older than [W415](W415-foreign-key-missed-a-writer-for-update.md),
whose fix covers such a key only if the writer has committed before the check.

## Cause
`lock_parent` in the SQL crate's `table/foreign_key.rs` takes `KeyShare` on the key in the index that the foreign key refers to. That is the row's own lock
only for the primary key. Whoever removes or changes the key locks the index's entry too, but `FOR UPDATE` locks just the row.

## Fix
None has been tried. The check would have to lock the row as well, and before the entry, since writers take the two in that order. Until then,
refer to the primary key, or select the parent `FOR KEY SHARE` before inserting the child.

## Cost
None.

## Test
The schedule marked W417 in `crates/server/tests/schedules/key_changes.txt` has both answers.
