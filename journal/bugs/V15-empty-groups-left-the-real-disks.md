# V15: a fleet that ran once with its disks not mounted never opened again

## How it showed
All storage nodes restarted on empty folders under a live writer. When the cluster was started on its real disks again,
every commit had six copies, but recovery waited for 394 groups that held nothing.

## Cause
A newcomer is seated once it has reached its group's last slice. In a group without one, that needs no copying, so all
six seats went to the empty folders.

## Fix
No seat of an empty group changes hands while some group that has pages has fewer than four voters that answer. At first the rule
applied only if none answered. But nodes are restarted one after another, and the first seats then moved before the last node had fallen silent.

If the restart is slow, small groups that do have pages are copied and change hands, while a large one does not. That cannot be told from
a deliberate replacement of every disk, and recovery on the real disks is right to wait: the other folders may hold later commits. An
operator who knows that they do not can now [rebuild the metadata](V7-N3-N5-K1-rebuild-refuses-a-sound-fleet.md) from the real disks, with
`--lost` for every node and `--disks-suffice`.

## Cost
After the loss of a zone and a node, empty groups get their fourth copy only once the groups with pages have theirs.

## Test
`a_fleet_that_ran_once_on_empty_folders_opens_again_on_its_disks` and the tests after it, in `crates/sim/tests/scenarios/disks.rs`.

## What remains
After a slow restart the real disks still need that operator, so V15 stays among the [known issues](../../docs/reference/known-issues.md).
`a_fleet_that_was_slowly_restarted_on_empty_folders_opens_again_on_its_disks` shows it, and is expected to fail.

Holding back the seats of *every* group while another is short would not end the need for an operator. The first two nodes restart while every group still has four
voters, which is just the ordinary replacement of two disks, so their seats in small groups move. The real disks then give those groups four replies, each from a disk that
restarted unseen, where five are needed. It would turn the rebuild into a `vouch`, and in return keep groups short of voters after any loss of a zone and a node. It was not built.
