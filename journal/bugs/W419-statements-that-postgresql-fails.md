# W419: `DO NOTHING` and a cascade succeed where PostgreSQL fails (not mended)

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
None has been tried. The first needs a new wait for the row, whose order against writers' locks would have to be tested for deadlocks.

## Cost
None.

## Test
The schedules marked W419 in `crates/server/tests/schedules/old_snapshots.txt` have both answers.
