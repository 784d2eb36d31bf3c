# W580: the room of scattered deleted rows waits on a node that is never idle

## How it showed
This is what remains of [W540](W540-deleted-rows-wait-for-a-nearly-full-disk.md). With its workload and one tiny commit every second, the insert of 250 kB stays refused.

## Cause
A node with some spare room folds deletions only if it has had no log for `flush_age`, and has less spare than a quarter of what it holds. Tiny commits keep it from being idle,
and take very long to use up the spare room. By the same rule, an insert that is larger than a quarter of what the node holds may stay refused on an idle one.

## Fix
The leader tells the nodes of a write that has lacked room, for 30 s, in a new field of `CatchUp`. A node that has less spare than that, and holds enough to make up for it, then merges as if it were idle and tight.

This was first tried in 27f68b4a, and taken out since the test went on failing. The simulator's referee did not then pass `ask_for_room` on, so that test had never reached it.

## Cost
While a client keeps retrying such a write, a busy node rewrites a segment whenever that has gained 1/32768 of its size. Those merges are paced as all others are. An older node ignores the field.

## Test
`scattered_deletions_make_room_for_a_large_insert_while_small_commits_go_on`, in `crates/sim/tests/scenarios/room.rs`.
