# F4: a storage node that cannot dial its peers is never caught up or replaced, so the loss of a zone stops commits for good

Found by a model testing recovery and repair.

## How it showed
**Promise:** checks/PROMISES.md 41, "After the loss of a zone and a node, commits resume once repair has made a fourth copy". **Needs:** an ordinary fault (a one-way firewall rule), and then the loss of a zone.
**Shows:** store-a1 misses some log while it cannot open connections to other storage nodes. It shows as "catching up" past both graces. Zone c is killed. Expected: a standby or a spare takes its seats in seconds. Got: no commit in 45 s (4 of 4), while `status` counts four copies of every group and shows a repair at 0 MB/s. Likewise if the node that cannot dial is the one chosen as a learner: it was kept for all of 40 s while two other spares stood by (1 of 1). **Control:** store-a1 is killed outright, and commits resume.

## Cause
`crates/protocol/src/repair.rs`, `plan_groups`, judges voters and learners only by `Roster::condition`, which is `Up` for whoever answers the leader. Nothing looks at whether a segment makes progress, and `leader/ferry.rs` did not help.

## Fix
None yet.

## Test
`checks/known-bugs/F4-node-that-cannot-dial-peers-is-never-replaced.py`, which is expected to fail.
