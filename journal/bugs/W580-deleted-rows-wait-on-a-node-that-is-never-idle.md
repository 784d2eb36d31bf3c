# W580: the room of scattered deleted rows waits on a node that is never idle (open)

## How it showed
This is what remains of [W540](W540-deleted-rows-wait-for-a-nearly-full-disk.md). With its workload and one tiny commit every second, an insert of 500 kB stays refused.

## Cause
A node with some spare room folds deletions only if it has had no log for `flush_age`, and has less spare than a quarter of what it holds. Tiny commits keep it from being idle,
and take very long to use up the spare room. By the same rule, an insert that is larger than a quarter of what the node holds may stay refused on an idle one.

## Fix
None: this is open. A node cannot tell deletions from other records, so without those conditions a busy one would rewrite its segments all the time. Pausing the writes, or inserting in smaller parts, brings the room back.

Having the leader tell the nodes of a refused write, so that they merge as if idle and tight, was tried twice. In 27f68b4a the test never reached it. In 4e04cf16 the test passed, but the merges of a busy node
then had payments refused on half empty disks, where nothing had been deleted ([W6703](W6703-a-refused-load-has-payments-refused-on-half-empty-disks.md)). That is the worse harm, so it was taken out again.
A cure needs a layer to count what its records remove, which changes the disk format.

## Cost
None.

## Test
`scattered_deletions_make_room_for_a_large_insert_while_small_commits_go_on`, in `crates/sim/tests/scenarios/room.rs`, is expected to fail.
