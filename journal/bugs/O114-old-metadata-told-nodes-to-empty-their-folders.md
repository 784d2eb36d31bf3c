# O114: metadata from during a restore told every storage node to empty its folder

## How it showed
A model testing the operator's tools copied etcd while `restore` was fetching, let the new cluster take commits, and put the copy back. Nothing reported old metadata.
All six nodes logged "the disk holds part of another restore; empty its folder", and so did `restore`. Obeying would have lost every commit since the restore.

## Cause
A disk was held against the metadata only if the store had a volume. Without one, any disk passed as sound, and went on to the restore, which took its longer history for another restore's.

## Fix
A store without a volume is old if the disk has served in one. Before there is a volume, a disk has no cut, or only a restore's own cut and epoch, so anything more shows that.
The node refuses to start and says so in its registration, as for any old copy. `restore` and the database nodes read that, so the command fails with the same words, and `OldMetadata` fires.

The same hole let disks pass on a copy from before the restore's layout, from after its fetch, and from before a new cluster's first volume. The one rule covers them all,
and no database node makes a volume in a store that a storage node has refused. The advice to empty a folder is now reached only by a disk that holds nothing but fetched pages.

## Cost
If the volume's key alone is deleted, a storage node that starts before the writer has put it back now stops, as it does if the whole store is emptied.

## Test
`metadata_from_any_step_of_a_restore_is_reported_as_old_once_the_volume_has_opened` in `crates/sim/tests/scenarios/restore.rs`, and `no_volume_is_made_on_metadata_from_before_the_first` in `rollback.rs` beside it.
A row of `each_disk_gets_its_verdict` had demanded the bug, by passing a disk with commits on a store without a volume. It is now three: a new disk and a fetched one pass, and that one is refused.
