# W250: the word for one tear applied to another

## How it showed
By reading, and then in the rules' tests. An operator accepted a tear. Older folders were then put back, which lacked more of the same
durable point, and recovery cut from it again without asking. The word is kept for good, and a volume that is only dumped stays at that point.

Apart from that, `status` led to `accept-tear` when the metadata had been rebuilt from a disk that alone had the last commits, and that disk was then lost
([W90](W90-rebuild-forgot-the-newest-disk.md)). A second rebuild opens such a volume whole, and only the runbook said so.

## Cause
[The word](W110-torn-volume-could-never-be-opened.md) named only a position. `status` had one remedy for every tear.

## Fix
The holder reports a tear with the digest of the cut that the disks would give, and `accept-tear` records both. Recovery goes on only if both match.
Disks that lack more have a smaller digest. Ones that lack more in one group and just as much less in another are not told apart.

If the torn point is the one that a rebuild recorded, `status` first says to rebuild again without any disk that has since been lost.

## Cost
A registration gains an optional field. The command is as it was.

## Test
`a_word_for_one_tear_does_not_open_the_volume_on_disks_that_lack_more_of_that_point` in `crates/protocol/tests/rules/recovering.rs`.
`folders_from_different_moments_open_only_on_an_operators_word_and_say_so_for_good` in `crates/ledgerline/tests/cluster/rollback.rs` checks the advice.
