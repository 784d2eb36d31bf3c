# W291, W292: commits that overran a batch only together used up storage's reserve

## How it showed
With 1 MB of room above a reserve of 4 MB, and batches of 2 MB, six commits of 500 blind writes each were let in at once, and left nothing of the
reserve (W291). So did thirty small commits of 100 such writes (W292). Both were seen on the volume in memory, and neither on real disks.

## Cause
Once a lane has its share of a batch, the applier moves each further leaf to a new page, which logs all of it.
[W290](W290-scattered-rows-used-up-the-reserve.md) allowed for that only if one commit exceeded the share alone. Leaves that were to be written blind were
otherwise not counted, and a small commit is not counted at all.

## Fix
W291 is mended. A commit that grows the volume counts a page for each leaf that it means to write blind, as it already did for the leaves that it has read.
So whether it is refused no longer depends on what the cache holds. Deletions are counted as before.

W292 is open. Counting small commits in the same way would refuse ordinary ones, deletions among them, whenever many are in flight, though they hardly ever
log that much. They would have to wait for each other instead, or the applier would have to end a round at the share. Either changes the path of every commit,
and neither has been tried. With the default journal one round must first have 4.8 MB of changes in one lane, and then some 25,000 further leaves.

## Cost
On nearly full disks, an insert of over 64 kB into leaves that are not cached is refused sooner: by 9 kB for each leaf, and at most by 150 MB.

## Test
`large_blind_commits_that_overrun_a_batch_only_together_stop_at_the_reserve`, in `crates/engine/tests/engine/room.rs`. Beside it,
`a_crowd_of_small_commits_leaves_some_of_the_reserve` shows W292, and is expected to fail.
