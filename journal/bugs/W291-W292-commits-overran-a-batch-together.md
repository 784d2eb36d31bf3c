# W291, W292: commits that overran a batch only together used up storage's reserve

## How it showed
With 1 MB of room above a reserve of 4 MB, and batches of 2 MB, six commits of 500 blind writes each were let in at once, and left nothing of the
reserve (W291). So did thirty small commits of 100 such writes (W292). So did ten commits of 300, which are large but add under 64 kB. These were seen on the volume in memory.

W292 then showed with real processes, on disks of 300 MB with `journal_mb` 16. Two hundred sessions each updated 100 scattered rows, inserts filled
the disks until they got `53100`, and all the sessions committed at once. The disks filled up, 180 commits never answered, and neither did a `DROP TABLE`.

## Cause
Once a lane has its share of a batch, the applier moves each further leaf to a new page, which logs all of it.
[W290](W290-scattered-rows-used-up-the-reserve.md) allowed for that only if one commit exceeded the share alone. Leaves that were to be written blind were
otherwise not counted, and a small commit is not counted at all.

## Fix
For W291, a commit that grows the volume counts a page for each leaf that it means to write blind, as it already did for the leaves that it has read.
So whether it is refused no longer depends on what the cache holds. Deletions are counted as before.

Counting the other commits in the same way would refuse ordinary ones, deletions among them, whenever many are in flight, though they hardly ever
log that much. So for W292 they wait instead. While less than 1 GB is left above the reserve, such a commit is ordered only if it and the others of its kind in
flight would fit the reserve at a page for each row, or if it would be alone. Otherwise it waits until they are durable, when the room shows what they really took.
It waits before it is ordered, and only for commits that are ordered already, so it can neither lose anything nor deadlock. Giving up blind writes would not have
done, since cached leaves are moved and split too.

## Cost
On nearly full disks, an insert of over 64 kB into leaves that are not cached is refused sooner: by 9 kB for each leaf, and at most by 150 MB.

Within 1 GB of the reserve, small commits pass one lock, and about 80 rows for each MB of `journal_mb` are in flight at once. One that waits keeps its row locks,
can be cancelled, and is refused after a minute ([W294](W294-paced-commits-were-never-refused.md)). A commit that is alone is let in as before, by what it is likely to log and not by the most.

## Test
`large_blind_commits_that_overrun_a_batch_only_together_stop_at_the_reserve`, in `crates/engine/tests/engine/room.rs`. Beside it,
the two tests that begin with `a_crowd_of` show W292, and
`a_commit_that_waits_for_a_crowd_is_not_refused_and_can_be_cancelled` covers the wait.
