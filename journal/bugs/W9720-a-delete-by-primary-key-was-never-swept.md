# W9720: a large delete from a table with a primary key was never swept

No release had it, and it cost only time.

## How it showed
The loop without futures does not look for a foreign key that the running statement has added, as `delete_row` does. A test that should have left orphans left none.
A profile of `DELETE FROM t` then showed `follow_and_lock` and `vacate` for every row.

## Cause
`can_sweep` refused a target with `moves_rows`. That speaks of updates, but is set for a delete too, which touches every column.
The tests compared only answers, so the general path passed them all.

## Fix
Only an update is refused for `moves_rows`. That alone would have let orphans through, so a transaction that has changed the catalog sweeps no deletes.

## Test
`a_large_delete_serves_a_key_that_its_own_statement_has_added` fails with the first half of the fix alone. That also shows that the loop now runs. No test fails if it stops running again.
