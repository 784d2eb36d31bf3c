# W580: the room of scattered deleted rows waits on a node that is never idle (open)

## How it showed
This is what remains of [W540](W540-deleted-rows-wait-for-a-nearly-full-disk.md). With its workload and one tiny commit every second, the insert of 250 kB stays refused.

## Cause
A node with some spare room folds deletions only if it has had no log for `flush_age`, and has less spare than a quarter of what it holds. Tiny commits keep it from being idle,
and take very long to use up the spare room. By the same rule, an insert that is larger than a quarter of what the node holds may stay refused on an idle one.

## Fix
None: this is open. A node cannot tell deletions from other records, so without those conditions a busy one would rewrite its segments all the time. A cure needs a layer to count what
its records remove, or the writer to tell storage what it has refused. The first changes the disk format, and the second the protocol. Pausing the writes, or inserting in smaller parts, brings the room back.

The second was tried in 27f68b4a. The leader told nodes of a refused write, and they then merged as if idle and tight. The insert stayed refused on the test's third timing, so it was taken out.
It is worth another try: the simulator's referee did not then pass `ask_for_room` on, so that test never reached it.

## Cost
None.

## Test
`scattered_deletions_make_room_for_a_large_insert_while_small_commits_go_on`, in `crates/sim/tests/scenarios/room.rs`, is expected to fail.
