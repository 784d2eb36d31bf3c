# O108: on old metadata, `remove` calls a node with segments empty, and stops it

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/operations.md`: `remove` "drains it … and stops it". The runbook's OldMetadata: "Nothing is lost. A running writer goes on". **Needs:** a rare mixture.
**Shows:** etcd is put back to a snapshot from when three nodes, one in each zone, held nothing. `status` reports the old copy, and 16 segments on each of them. `remove` prints "store-a3 is empty: 0 segments moved", and "is removed". After the three, 15 or 16 groups of 24 have three copies, commits stop, and nothing is repaired (2 of 2, and once with 8 groups). The operator has been told that those disks may go. **Control:** the current etcd.

## Cause
`segments_on` in `crates/volume/src/admin.rs` believes the store's layout. `check_room`, `drain` and `remove` in `crates/ledgerline/src/commands/admin.rs` have the status in hand, and look at neither its old metadata nor the writer's count of segments.

## Fix
`drain`, `remove`, `declare-lost` and `adopt` get their status from one function, which refuses metadata that is known to be old. The copy may be too fresh for anyone to have noticed,
so a node is called empty only once the leader, from its own memory, agrees. `remove` also looks for a report of lost commits before it stops the node, and not only after.

`vouch`, `accept-tear`, `overrule-archive` and `acknowledge-loss` were left alone. Each word is for one boot, position or cut, and no leader acts on a store that it knows to be old.

## Cost
While no database node leads the volume, `drain` and `remove` of a storage node wait a minute and fail, even if it is empty.

## Test
`no_node_is_given_up_on_old_metadata` in `crates/ledgerline/tests/cluster/giving_up.rs`.
