# O102: `declare-lost` accepts a running node

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/cli.md`: "It refuses a running node, and cannot be undone." **Needs:** an ordinary fault, and an operator's step.
**Shows:** a storage node of a cluster from `up` is paused. `status` has its pid, and says "running but not answering". `declare-lost` condemns it, and on waking it gives its disk up (3 of 3, once with `--config`). It also accepted a running node that reported CommitsLost, and said "Empty its folder before it starts again" of the folder with the lost commits (1 of 1). **Control:** no pause.

## Cause
`declare_lost` in `crates/ledgerline/src/commands/admin.rs` tests `up`, which is one answer within 0.8 s, and neither `pid` nor the writer's word. A node that waits in its start does not listen, so it is never `up`. With `--config`, the test in `rebuild_metadata` in `offline.rs` is as blind.

## Fix
`commands/running.rs` answers for `declare-lost` and `rebuild-metadata` alike. A local cluster has process ids. Elsewhere a node runs if it answers, or if its metrics port accepts a connection
and holds it. That port is open from before the node judges its disk, and the kernel accepts for a paused process. A proxy in front of a dead node hangs up, and another node that has the address now says so.

`declare-lost` also refuses a node that the writer hears, and one whose report of lost commits has not been acknowledged. A node that neither the command nor the writer can reach still rests on the operator's word.

## Cost
The commands take up to five seconds longer for a silent machine. Another program that holds a dead node's metrics port must be stopped first.

## Test
`a_node_that_is_paused_or_waits_in_its_start_is_not_taken_for_stopped` in `crates/ledgerline/tests/cluster/giving_up.rs`.
