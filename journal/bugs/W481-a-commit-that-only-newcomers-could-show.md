# W481: metadata from during a repair lost a commit that the newcomers had

## How it showed
In a scripted simulation, three nodes were cut off, and the metadata was copied while their newcomers were being built. The newcomers were seated, and a commit was made
on them and two old voters. Neither the news of their seats nor the new durable point reached them. The copy was then restored, with those two voters off.
Four old voters and all three newcomers answered, and the volume opened without the commit. This was one of the cases of [V2](V2-old-metadata-opens-the-volume.md).

## Cause
When the store is in doubt, recovery waits until four seats have been heard, each with its newcomer. Two of those seats have every commit, whoever held them. But the cut was
made from the voters' segments alone. A newcomer could hold recovery up by naming a later layout or durable point, and its slices counted for nothing.

## Fix
When the store is in doubt, the cut is made from the newcomers' slices too (`Sources` in `protocol/src/recovery/cut.rs`). They still have no vote. A report has only what is within a segment's complete point,
and any whole batch may be kept, so this is safe with current metadata as well. The cut is copied to four voters before it is recorded, as always.

## Cost
Such a recovery may keep, and so have to copy, a batch that nobody was told of.

## Test
`old_metadata_from_during_a_repair_keeps_a_commit_that_only_the_newcomers_can_show`, in `crates/sim/tests/scenarios/rollback.rs`.
