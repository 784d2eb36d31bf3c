# W578: a watch forgot a layout that only storage nodes had named

## How it showed
By script. A replica was cut off with three nodes, and the writer went on with new ones. The replica then heard of that from storage nodes, which were lost next, and the store was put back within ten seconds.
The replica rightly found the copy old. But another node claimed on it and enrolled disks until the layout's version had passed the true one. The replica then claimed without doubt, and opened the volume without acknowledged commits.

## Cause
This is [W572](W572-W573-a-watch-spoke-for-an-older-layout.md) within the ten seconds of [V2](V2-old-metadata-opens-the-volume.md). The watch remembers the layouts of the writer and of the store.
A storage node's answer does not say whether its layout is a settled one, so the watch does not take it in. And a look at a copy that is known to be old still prolonged the watch.

## Fix
A replica that finds the store old, in a look or as it claims, loses its watch until it hears a writer or finds the store confirmed.
That only adds doubt, and only after a restore. If the right store is then brought back and no writer is left, that replica needs four copies or an operator's word ([W730](W730-a-restore-that-is-undone-costs-the-watch.md)).

## Test
`old_metadata_is_refused_by_a_replica_that_has_heard_of_a_later_layout_only_from_storage`, in `crates/sim/tests/scenarios/watches.rs`, failed before the fix.
Once commits waited for a silent replica (V2), it passed without the fix too, since the watch lapsed during that wait. So the script is also played with the replica's
registration deleted, and then fails without the fix again. So does `old_metadata_is_refused_by_a_replica_that_found_it_old_only_in_a_look`.
`old_metadata_is_refused_by_a_replica_that_found_it_old_only_in_a_claim` fails if only the claim's half of the fix is removed.
