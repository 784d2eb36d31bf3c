# W556: a query that locks rows computes its volatile sort key again

## How it showed
`SELECT n + random() FROM t ORDER BY 1 FOR UPDATE` shows other values than it sorted by, so they can be out of order. PostgreSQL computes a value again only for a row that changed while the statement waited for it.

## Cause
A locked row may have changed, so all outputs are computed after the lock.

## Fix
The output now reads the sorted value, and the lock computes the keys again for a row that has changed, as PostgreSQL does. A function may read anything (W557), so a write counts even
if it left the row's values as they were. The engine tells that from the commits since the statement's snapshot, as it does above `READ COMMITTED`.
At first a key that no output shows was left out, so its calls and their errors were lost. Now only such a key without effects, as `random()` is, is left out.

## Cost
Such a query looks each locked row up once more. If the commits since its snapshot have been forgotten, which takes 128 MB of them, it takes a row on a changed page for changed, and computes the key again as before.

## Test
`a_volatile_key_that_reads_a_locked_row_is_computed_once` and `a_volatile_key_of_a_locked_query_is_computed_once` in `crates/server/tests/server/grouping_keys.rs` failed before the fix.
The schedules about sort keys in `crates/server/tests/schedules/queues.txt` cover a row that was changed, written with its old values, or only locked during the wait, and a key that no output shows.
The second of them, and the one with a plain key, passed before the fix too: they guard against showing a value from before the wait.
