# W162: leaves that small commits had spoiled held up all later commits

## How it showed
A large transaction changed a thousand leaves, while a stream of small commits changed the same ones. Once it was ordered, the next
commit waited while the applier read and merged the leaves that they had spoiled.

## Cause
The transaction staged its leaves at most twice, and the second time it staged them all. That took as long as the first, so as many were spoiled again.

## Fix
A further pass now keeps what was staged for each leaf that is unchanged, and stages only the others. So it is shorter, and fewer are spoiled meanwhile.
Passes go on until few leaves are left (1,024, or a quarter of the cache), or until one gains less than a quarter. Those that are left are
fetched before the commit is ordered, if they fit the cache.

What the applier trusts has not changed. The new watch is in force before the old one is read for the last time, so no change to a kept leaf is missed.
A kept record is held against its share of the batch again. The pages of spoiled leaves stay reserved, and the commit's batch frees them.

This is mended only in part. If small commits spoil leaves about as fast as they are staged, no pass is shorter than the one before, and the wait remains.
Only holding those commits back would end it, which is a wait too, and one that could deadlock with their row locks.

## Cost
A large commit beside small ones may log up to four times its spoiled leaves again, and other commits of its size wait for it meanwhile.

## Test
In `crates/engine/tests/engine/large.rs`: `leaves_that_small_commits_keep_spoiling_hold_up_no_later_commit`, and
`a_commit_that_is_staged_in_several_passes_keeps_every_row_and_leaks_no_page`. What is still open is shown by
`leaves_that_are_spoiled_faster_than_they_are_staged_hold_up_no_later_commit`, which is expected to fail.
