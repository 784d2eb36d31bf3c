# W6002: a nearly full voter is never replaced, so the loss of a zone stops payments

Found by a model testing the core.

## How it showed
**Promise:** docs/promises.md: "Commits go on without a zone". **Needs:** one nearly full disk, and then the loss of another zone.
**Shows:** of nine disks, one is nearly full and eight are empty. Once a zone is lost, every insert gets `53100`, long after both graces, although that disk's two neighbours could take its seats. **Control:** its node is killed too, and inserts resume.
Repair can bring this about. A node with a smaller disk was added, and was given segments until it was nearly full. Inserts were then refused at the loss of a zone (one run).
If a segment does not fit there at all, the copy is begun again every 3 s, and the node reports a full disk nearly all the time.

## Cause
`Leader::room` needs room on four voters of each group, so it counts that disk once a zone is out. But `Roster::condition` calls it `Up` until it refuses a write, which the leader's refusals prevent.
So `plan_groups`, in `crates/protocol/src/repair.rs`, never moves its seats. `is_usable` and `Placer` ignore room too.

## Fix
None yet. Until then, free room on that disk, or stop its node if its zone has a spare.

## Test
`checks/known-bugs/W6002-a-nearly-full-voter-is-never-replaced.py`.
