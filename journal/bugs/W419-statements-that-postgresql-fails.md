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

## Cost
Above `READ COMMITTED` each skipped row costs a search of the commits since the snapshot. The time was not measured. `READ COMMITTED` is as it was.

## Test
In `crates/server/tests/schedules/old_snapshots.txt`, "a conflict sees an update that changed no value" and the two schedules after it fail without the fix.
The next two show what must not fail. Those marked W419 are still open, and have both answers.
