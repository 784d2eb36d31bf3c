# V8: a replica recorded a cut below commits that it had shown

## How it showed
Two disks were put back by less than their marks' age, a second zone was behind, and the third answered five seconds late.
The replica that took over had shown 50 rows. It recorded a cut that had none of them, and then failed an assertion.

## Cause
Recovery made its cut from the reports alone. The claimant's own position was compared with the cut only when the engine
became the writer, after the cut had been recorded.

## Fix
Recovery is given the tails that the claimant has applied. A replica is fed only durable batches, so sound disks always yield
a cut at or above them. While the cut is below them in any group, recovery goes on fencing. `status` says why, and which nodes would help.

This helps only if the claimant is a node that has seen the commits. A node that has just started knows nothing of them.

## Cost
None without old disks. With them the volume stays closed, where it lost commits before.

## Test
`a_replica_that_takes_over_records_no_cut_below_what_it_has_shown`, in `crates/sim/tests/scenarios/rollback.rs`.
