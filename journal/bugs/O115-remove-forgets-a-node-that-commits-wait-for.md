# O115: `remove` forgets a node that commits still wait for, and `declare-lost` then cannot name it

Found by a model testing the operator's tools.

## How it showed
**Promise:** the runbook's CommitsStalled: for "new copies cannot vote", run `declare-lost` for a named node whose disk is gone. **Needs:** a rare mixture.
**Shows:** zone c is away, and store-a1, which is in every group, is being removed. It dies while etcd takes 3 s to record its last move. `remove` prints "store-a1 is removed". Commits stop, and `status` names store-a1 and advises `declare-lost`, which answers "no storage node is called store-a1". The volume is not writable 25 s later (3 of 3). The other named nodes are zone c's, for which that word would be false. Without the slow etcd it showed in 0 of 10. **Control:** `drain` in place of `remove`, after which `declare-lost` ends the stall.

## Cause
`segments_on` and `remove` in `crates/volume/src/admin.rs` look at the layout and not at `former_voters`. `is_lost_witness` in `crates/protocol/src/leader/witnessing.rs` needs the registration that `remove` deletes.

## Fix
`drain` calls a node empty, and `remove` stops and forgets it, only once no disk of its name is among the recorded former voters (`check_witnessed`). That covers a new disk which stands in
for the name's last one too. They wait a minute for it, and then say what is missing.

## Test
`a_node_is_not_removed_while_the_move_of_its_segments_needs_it_as_a_witness` in `crates/sim/tests/scenarios/membership.rs`.
