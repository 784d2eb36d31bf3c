# W2650: `drain` was refused just after another drain was cancelled

Found by a model writing a test of the operator's commands.

## How it showed
In a zone of three, `drain --cancel store-a3` and then at once `drain store-a1` gave "zone a needs two other working storage nodes".

## Cause
`check_room` took a node for draining if the store or the writer said so. The writer learns of a cancel a moment later.

## Fix
Only the store counts.

## Test
`no_node_is_given_up_on_old_metadata` in `crates/ledgerline/tests/cluster/giving_up.rs` takes those two steps, and failed on them.
