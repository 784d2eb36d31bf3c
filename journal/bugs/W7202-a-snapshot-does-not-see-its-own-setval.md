# W7202: a snapshot does not see its own `setval`

Found by a model testing the mends of outdated indexes and shown sequences.

## How it showed
On the writer, another session truncated a table during a `REPEATABLE READ` transaction. That transaction set the table's sequence to 7, and read a `last_value` of 224. After another's `VACUUM FULL` or change of a column's type, it also read 224 where 100 had been drawn.

## Cause
Since the fix of W6502, `position_beside_rows` in `sql/src/sequence.rs` takes the position logged in the snapshot whenever the table has another tree.

## Fix
None yet. Use `currval`.

## Test
`checks/known-bugs/W7202-a-snapshot-does-not-see-its-own-setval.py`, which is expected to fail.
