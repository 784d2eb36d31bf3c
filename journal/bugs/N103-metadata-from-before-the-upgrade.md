# N103: Metadata from before the upgrade to 0.2.0 is not reliably refused

Found by a model reading the project's records.

## How it showed
Metadata from before the upgrade to 0.2.0 is not reliably refused. It has no generation, so it is refused "only if a node that saw a later change answers". That reopens V2 for such snapshots, and the watch that guarded 0.1.0 is gone.
Recorded: `CHANGELOG.md`, step 4 of the upgrade. Cure: "discard the older ones".

## Cause
0.1.0 changed voters without witnesses, so only three of a group's former voters may know that a copy of its metadata is old. Recovery went on from such a copy as from any other,
with five replies and an empty disk.

## Fix
**Such metadata opens only after `vouch`.** The first fix, which follows, left a case open.

Only 0.1.0 wrote `store_mark`, so that field marks such metadata. A recovery now keeps it until its cut, and meanwhile no empty disk answers for a voter (`Roster::set_predates_witnesses`). Every disk is doubtful after
that upgrade, so all six must reply. The two old disks of the script are now also [known for copies](N102-unmounted-disk-counts-as-lost.md).

If *all three* voters that knew are put back with the metadata, the six disks and the store are a whole cluster of 0.1.0, and the nodes that replaced the others are strangers to it. Only a word for every upgrade from 0.1.0
refuses that. It was first declined, so that every stored volume would open unaided, and is now required (`Recovery::set_needs_word`). Metadata of later releases has the same limit, at four disks.

## Cost
Every upgrade straight from 0.1.0 needs `vouch`, once.

## Test
`no_empty_disk_answers_for_a_voter_of_metadata_from_before_there_were_witnesses` in `crates/protocol/tests/rules/witnessing.rs`.
`metadata_from_before_there_were_witnesses_opens_only_on_an_operators_word`, beside it. The samples of 0.1.0 open after the command that `status` prints.
