# O102: `declare-lost` accepts a running node

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/cli.md`: "It refuses a running node, and cannot be undone." **Needs:** an ordinary fault, and an operator's step.
**Shows:** a storage node of a cluster from `up` is paused. `status` has its pid, and says "running but not answering". `declare-lost` condemns it, and on waking it gives its disk up (3 of 3, once with `--config`). It also accepted a running node that reported CommitsLost, and said "Empty its folder before it starts again" of the folder with the lost commits (1 of 1). **Control:** no pause.

## Cause
`declare_lost` in `crates/ledgerline/src/commands/admin.rs` tests `up`, which is one answer within 0.8 s, and neither `pid` nor the writer's word. A node that waits in its start does not listen, so it is never `up`. With `--config`, the test in `rebuild_metadata` in `offline.rs` is as blind.

## Fix
None yet.

## Test
`checks/known-bugs/O102-declare-lost-accepts-running-nodes.py`, which is expected to fail.
