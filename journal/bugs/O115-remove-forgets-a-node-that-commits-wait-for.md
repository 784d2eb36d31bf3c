# O115: `remove` forgets a node that commits still wait for, and `declare-lost` then cannot name it

Found by a model testing the operator's tools.

## How it showed
**Promise:** the runbook's CommitsStalled: for "new copies cannot vote", run `declare-lost` for a named node whose disk is gone. **Needs:** a rare mixture.
**Shows:** zone c is away, and store-a1, which is in every group, is being removed. It dies while etcd takes 3 s to record its last move. `remove` prints "store-a1 is removed". Commits stop, and `status` names store-a1 and advises `declare-lost`, which answers "no storage node is called store-a1". The volume is not writable 25 s later (3 of 3). The other named nodes are zone c's, for which that word would be false. Without the slow etcd it showed in 0 of 10. **Control:** `drain` in place of `remove`, after which `declare-lost` ends the stall.

## Cause
`segments_on` and `remove` in `crates/volume/src/admin.rs` look at the layout and not at `former_voters`. `is_lost_witness` in `crates/protocol/src/leader/witnessing.rs` needs the registration that `remove` deletes.

## Fix
None yet.

## Test
`checks/known-bugs/O115-remove-forgets-a-node-that-commits-wait-for.py`, which is expected to fail.
