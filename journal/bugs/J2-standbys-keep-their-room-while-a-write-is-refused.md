# J2: standbys keep their room while a write that would fit without them is refused

Found by a model testing storage nodes.

## How it showed
**Promise:** docs/operations.md: "Standbys take only spare room, and are dropped before a write would be refused." **Needs:** plain use, with `standbys = always`.
**Shows:** Nine disks of 200 MB hold a table of 100 MB. An `INSERT` of 40 MB gets `53100` six times in 24 s, while 21 to 26 of the 36 standbys stay, and `status` says healthy. 2 of 2. **Control:** no standbys; the same insert succeeds at once on the same disks.

## Cause
`SpareRoom::evicts` (`crates/protocol/src/fleet/standby/room.rs`) acts only at a fixed margin of two journals and a sixteenth. `Leader::room` (`leader/status.rs`) does not count the standbys' bytes as room, and a refusal in `commit/room.rs` is never told to the leader. So any commit larger than the margin is refused first. By reading, the default `zone-out` does the same while a zone is out.

## Fix
A write that lacks room tells the leader how much it needs, and standbys must leave that free for 30 s. The write waits while a node that lacks the room has a standby, or is removing one.

## Cost
A refusal can come some seconds later: 20 at most, if the metadata store is away.

## Test
`standbys_give_their_room_up_to_one_write_that_is_larger_than_their_margin` in `crates/sim/tests/scenarios/room.rs`.
