# W473: a new volume was begun during a restore, and its mark excused old metadata

## How it showed
It was found in a review of the fix of [W490](W490-the-mark-of-a-new-store-was-tied-to-an-old-layout.md), and shown in the simulator. Three storage nodes were replaced, and the
metadata store was emptied. A restore of older keys, all but `confirmed`, had written everything except `volume` when a database node started. It took the cluster for a
new one, marked the store as new, and died. The restore ended, only the replaced nodes answered, and the volume opened without acknowledged commits.

## Cause
A new volume has the first layout, so the restored `confirmed-layout` was not an earlier one, and the mark was tied to it.

## Fix
This is mended only in part. The mark is tied to that key only if it holds the very layout that is about to be written (`mark_as_new` in `volume/src/provenance.rs`).

**It is still open** if the copy is of the first layout, or lacks `confirmed-layout` too. The store then holds just what it does when a new cluster's first node has died.
Making no mark for a new volume was tried, and closes both cases. But the volume is then in doubt until a writer has confirmed it, and seed 195 of the simulator's
second edition asked for an operator though the store had never restarted. A mark that names the new volume's first claim might do, and was not tried.

## Cost
None. A value under a later `confirmed-layout` was in doubt with the mark too.

## Test
`old_metadata_of_a_later_layout_is_refused_though_a_new_volume_was_begun_meanwhile`, in `crates/sim/tests/scenarios/rollback.rs`. The test after it shows what is open, and is expected to fail.
