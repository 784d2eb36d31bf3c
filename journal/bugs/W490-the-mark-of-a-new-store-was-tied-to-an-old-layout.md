# W490: the mark of a new store was tied to an old layout

## How it showed
It was found in a review of the fix of [W420](W420-the-mark-of-a-new-store-excused-old-metadata.md), and shown in the simulator. Three storage nodes were replaced, and the
metadata store was emptied. A restore of older keys, all but `confirmed`, had come as far as `confirmed-layout` when the writer began to put the store back.
The writer marked it as new, and died. The restore went on, only the replaced nodes answered, and the volume opened without acknowledged commits.

## Cause
The mark was tied to whatever write of `confirmed-layout` was there, on the assumption that an earlier attempt or a rival had made it. So it spoke for the old layout.

## Fix
No mark is made if that key holds an earlier layout than the value that is about to be written (`mark_as_new` in `volume/src/provenance.rs`).

## Cost
Such a store is in doubt until a writer has confirmed it. A recovery from three copies before then needs `vouch`.

## Test
`old_metadata_is_refused_though_the_store_was_marked_as_new_while_it_was_written`, in `crates/sim/tests/scenarios/rollback.rs`.
