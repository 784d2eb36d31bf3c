# W6002: a nearly full voter is never replaced, so the loss of a zone stops payments

Found by a model testing the core.

## How it showed
**Promise:** docs/promises.md: "Commits go on without a zone". **Needs:** one nearly full disk, and then the loss of another zone.
**Shows:** of nine disks, one is nearly full and eight are empty. Once a zone is lost, every insert gets `53100`, long after both graces, although that disk's two neighbours could take its seats. **Control:** its node is killed too, and inserts resume.
Repair can bring this about. A node with a smaller disk was added, and was given segments until it was nearly full. Inserts were then refused at the loss of a zone (one run).
If a segment does not fit there at all, the copy is begun again every 3 s, and the node reports a full disk nearly all the time.

## Cause
`Leader::room` needs room on four voters of each group, so it counts that disk once a zone is out. But `Roster::condition` calls it `Up` until it refuses a write, which the leader's refusals prevent.
So `plan_groups`, in `crates/protocol/src/fleet/repair.rs`, never moves its seats. `is_usable` and `Placer` ignore room too.

## Fix
Repair now goes by the same estimate of room as standbys do (`protocol/src/fleet/standby/room.rs`). Once a group lacks four voters with room, each voter that is nearly full gives its seat to a node of its zone that has room for it.
Evening out the load gives no seat to a node without that room. A lost seat goes to a node with room if there is one, and else to any, as before. Seats change by R8 whatever the reason.

## Cost
A nearly full voter keeps its seats while the other five suffice, so writes are refused from the loss of a zone until its neighbour has the copies.

## Test
In `crates/sim/tests/scenarios/room.rs`: `a_nearly_full_voter_gives_its_seats_to_a_neighbour_once_writes_need_it` and `a_new_node_is_given_no_more_seats_than_its_disk_has_room_for`.
