# W1600: a repeated `restore` led the operator to empty the restored cluster's folders

## How it showed
A model testing O114's fix ran `restore` again after it had finished and the cluster had taken commits, as one does who has lost the terminal. It said "the metadata store has been used".
For those words the guide said to stop the new nodes and empty their folders, which alone held the commits.

## Cause
One error served both for nodes that had started too soon and for a store with a volume.

## Fix
`origin::begin` gives another error if the store has a volume, and the guide says to empty nothing. A store that a storage node has refused is called an old copy, as it already was while a restore was under way.

## Test
`a_restore_tells_a_cluster_with_a_volume_from_nodes_that_started_too_soon`, in `crates/sim/tests/scenarios/restore.rs`. A test in `crates/ledgerline/tests/cluster/backups.rs` had demanded the old words, and now demands the new.
