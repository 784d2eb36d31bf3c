# F4: a storage node that cannot dial its peers is never caught up or replaced, so the loss of a zone stops commits for good

Found by a model testing recovery and repair.

## How it showed
**Promise:** checks/PROMISES.md 41, "After the loss of a zone and a node, commits resume once repair has made a fourth copy". **Needs:** an ordinary fault (a one-way firewall rule), and then the loss of a zone.
**Shows:** store-a1 misses some log while it cannot open connections to other storage nodes. It shows as "catching up" past both graces. Zone c is killed. Expected: a standby or a spare takes its seats in seconds. Got: no commit in 45 s (4 of 4), while `status` counts four copies of every group and shows a repair at 0 MB/s. Likewise if the node that cannot dial is the one chosen as a learner: it was kept for all of 40 s while two other spares stood by (1 of 1). **Control:** store-a1 is killed outright, and commits resume.

## Cause
`crates/protocol/src/fleet/repair.rs`, `plan_groups`, judges voters and learners only by `Roster::condition`, which is `Up` for whoever answers the leader. Nothing looks at whether a segment makes progress, and `leader/ferry.rs` did not help.

## Fix
A node is *stuck* if it has been told its sources, and for 5 s has neither advanced a segment nor copied a byte (`protocol/src/fleet/progress.rs`). Its segments that are behind then count as away.
So `status` leaves them out, and repair replaces them: at once if commits need that, and otherwise after the usual grace. A stuck learner or standby makes way if another node can try.
The patience doubles with each verdict, and grows with the size of a copy that is being read back. The writer also carries slices to a stuck voter that commits wait for.

It cannot carry layers. So if the slices have been flushed and the zone has no spare, a node must be added or the firewall mended.

## Test
`a_voter_that_cannot_catch_up_is_not_counted_and_is_replaced_when_commits_need_it`, in `crates/sim/tests/scenarios/slow_links.rs`, and the three after it. On real processes the insert now ends 1 s after the zone is lost.
