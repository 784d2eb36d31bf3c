# W110: a torn volume could never be opened, and `status` said that it would resume

## How it showed
The folders of nine storage nodes were copied one after another under load, and later restored with the metadata. `status` asked for
`vouch`, and after that said "It resumes by itself once they have enough copies", with every node up. It never did, and no command
helped, so none of the data could be read. Before R17 the same folders opened with one `UPDATE` half applied, and could be dumped.

## Cause
[V1's fix](V1-half-a-transaction-after-old-disks.md) waits for the missing slices of a durable point. It had no end for the case that no disk has them.

## Fix
When every voter has reported or is known to be gone, `status` says that the volume is torn, and at which position. `ledgerline accept-tear`
writes that position into the storage nodes' registrations, and is refused unless recovery is waiting there. Recovery then cuts from that one point with the slices
that there are. It does not while a disk is still away, since one that returned with more slices would disagree with its group.
The cut has the digest of what was kept, and that takes precedence over what the nodes had been told of the same position.
`status` warns from then on.

Going back to an earlier, whole point would be better. But layers hold only what is durable and cannot be annulled, and a
node that was told a later point takes such a cut for lost commits (R13).

## Cost
A registration gains an optional field, and a blockage a reason. The warning is in the metadata, so `rebuild-metadata` drops it.

## Test
`folders_from_different_moments_open_only_on_an_operators_word_and_say_so_for_good` in `crates/ledgerline/tests/cluster/rollback.rs`, and
`a_torn_point_is_cut_from_only_if_it_is_the_accepted_one_and_every_disk_has_reported` in `crates/protocol/tests/rules/recovering.rs`.
`a_node_that_registers_again_keeps_an_accepted_tear` in `crates/sim/tests/scenarios/rollback.rs` shows that a node does not drop the word from its entry.
