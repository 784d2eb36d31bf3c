# W221: no rebuild, even on an operator's word, just after an empty group was repaired

## How it showed
Seed 8900158 of the simulator's rebuilds, at `30f4dac`. Two emptied nodes had just been given their seats back, and all stopped before any
disk had heard so. A zone, a node and the metadata were then lost. Three true voters were left with every commit. The rebuild asked for
`--disks-suffice`, [as it must](V7-N3-N5-K1-rebuild-refuses-a-sound-fleet.md), and then refused that too: fewer than three disks could vote.

## Cause
A newcomer that holds nothing ranks below a lost disk for a seat, because its reply would hide that the group is short of copies.
In a group that has no slices every newcomer holds nothing, so the lost disks got the seats.

## Fix
On an operator's word, such a newcomer counts as a copy if no disk has any slice of the group and one of them is a voter.

## Cost
None without `--disks-suffice`. The seed still needs that word, which the simulator's rebuilds never give, so it still fails there.
With the word given, it opens and reads back all its data.

## Test
`an_operators_word_seats_the_newcomers_of_an_empty_group` in `crates/protocol/tests/rules/rebuilding.rs`.
