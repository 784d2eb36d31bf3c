# W420: the mark of a new store excused old metadata

## How it showed
It was found in a review of the fix of [W247](W247-old-metadata-without-its-confirmation.md), and shown in the simulator. Three storage nodes were replaced, and the
metadata store was emptied. The writer began to put it back, marked it as new, and died. An older copy of the keys was then written into the store, all but
`confirmed`, as by a tool that adds only the keys that are missing. Only the replaced nodes answered, and the volume opened without acknowledged commits.

## Cause
The mark was a constant, and so spoke for whatever value of the volume came after it.

## Fix
The mark now has the form of a confirmation, with zero for the store's incarnation (`volume/src/provenance.rs`). The layout of the value that is about to be written goes
under `confirmed-layout` first, and the mark is tied to that write. So a value with an earlier layout is in doubt, and so is any value once that key has been written back.

## Cost
One more read and one more write when a volume is made, rebuilt or put back. If such work is interrupted, and a rebuild then arrives at an earlier layout, the first
recovery is in doubt. It needs five disks of each group after a rebuild, or `vouch`, in any case.

## Test
`old_metadata_is_refused_though_the_store_was_marked_as_new_for_another_value`, in `crates/sim/tests/scenarios/rollback.rs`. The test after it shows that the mark still
spares an operator, and `a_writer_may_die_at_any_write_that_puts_the_store_back`, in `stewardship.rs`, now stops at the two new writes too.
