# N158: The simulator strikes less after seed 31000530 stalled

Found by a model reading the project's records.

## How it showed
The simulator strikes less after seed 31000530 stalled. A zone and a node were lost before an earlier repair had its witnesses, and `fault/harm.rs` no longer draws that (fd93aae7). The wait remains, in `docs/promises.md`. Random seeds never draw the open part of V3, and about 19% of them need `vouch`.

## Cause
A successor that finds a change recorded and not yet witnessed needs four former voters. The replaced node, a zone and one more node are four of the six.

## Fix
None is possible while a clone of the store must lose nothing. The successor hears two former voters, the new one, and an empty disk. Take two histories.

| | Then |
|---|---|
| A | The writer records the change. The replaced node and a zone are dead, and another node is emptied. |
| B | Those four are only cut off, with a clone of the store from before the change. A rival recovers on them and commits. The writer records the change, and one of the four is emptied. |

The successor reads the same in both. If it opens in A, it opens in B without commits that three disks still have. Asking the witnesses first would be worse: if the writer died before the record, they would refuse the current store.
The repair simply is not over until it is witnessed, and until then this is the loss of a zone and two nodes.

## Test
`a_zone_and_a_node_may_be_lost_once_a_repair_is_recorded`, in `crates/sim/tests/scenarios/allowances.rs`, is expected to fail.
