# V1: two old disks left half a transaction, and nobody reported it

## How it showed
On nine nodes, one acknowledged `UPDATE` set 5,000 balances to 1 while two nodes and the metadata store were down. Two disks were then
put back, and a zone was away during recovery. Afterwards 854 balances were 0 and the rest were 1. The zone returned and raised no alarm.

## Cause
The cut started at the highest durable point in any report, and took each group's last slice from whichever voters had replied. Nothing
checked that those slices were that point's. A node can know a durable point without having any of its slices, from a heartbeat or from a
batch for other groups. The cut was not below a durable point either, so R13 saw nothing.

## Fix
Each durable point now has a digest, which is the sum of the LSNs of all groups' last slices (R17, `protocol/src/durable.rs`). A disk can
lack slices but cannot have others, so a plain sum is exact and no hash is needed. The digest goes wherever the point goes: in appends,
through relays, between peers, into journal frames and the manifest, and back in reports. A group without slices adds nothing, so new groups
do not matter.

`find_cut` adds up the repliers' slices at its starting point, and gives no cut unless the sums agree. From there it takes only whole
batches. So no number of old disks can tear a transaction. Sound disks always agree, since three replies of a group meet the four copies of
each durable slice.

Each cut in the history has its digest, so it survives a rebuild of the metadata. The writer also records its durable point and digest with the
marks, and no cut starts below that. This protects every commit that is older than the marks without relying on any disk's check.

A point that an older build stored has no digest, and is believed as before. That lasts until this build's first cut.

## Cost
An append grows by up to ten bytes, and so does a journal frame. The history grows by up to 16 bytes a cut. The writer does one subtraction and one addition for each slice.
A fleet that really has lost part of a durable transaction now stays closed, and `vouch` does not open it. An operator has to [accept the tear](W110-torn-volume-could-never-be-opened.md).

## Test
`no_cut_starts_from_a_durable_point_until_the_repliers_have_all_its_slices` in `crates/protocol/tests/rules/recovering.rs` has the rule. Two
tests in `crates/storage/tests/node/fencing.rs` follow the digest through restarts and peers.
`the_volume_never_opens_on_a_durable_point_whose_slices_no_disk_has` in `crates/sim/tests/scenarios/disks.rs` puts four disks back.
