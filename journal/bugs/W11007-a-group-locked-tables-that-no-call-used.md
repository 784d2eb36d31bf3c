# W11007: a group locked tables that none of its calls used

Found in 0.3.0 by a model that tested grouped calls.

## How it showed
`LOCK TABLE refunds NOWAIT` failed while payments ran, though only a branch that none took named that table.

## Cause
A group began by locking every table of every branch, and kept them until its last parked call had ended. So it also held the locks of calls that had already been answered.

## Fix
A real run locks a table when it comes to it, and each wave frees its locks. The lock now follows the snapshot, which is the wrong way round: a holder of `ACCESS EXCLUSIVE` could commit in between.
So the lock table stamps each release of a strong lock, and a call leaves if its table has a stamp from after the group began. One count for all tables was simpler, but temporary tables elsewhere would then have emptied every group.

## Test
`crates/sql/src/group/tests/locks.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
