# N115: A tie after a zone and a node needs an operator: a regression from 0.1.0

Found by a model reading the project's records.

## How it showed
A tie after a zone and a node needs an operator: a regression from 0.1.0. If the lost node is in every group, commits stop until a lost node restarts or someone runs `declare-lost`; spares and new nodes do not help. That is always so on six nodes or with under three groups, and on nine from a repair until segments spread back. A group with two copies also blocks every other group's repair, and growth.
Recorded: `journal/generation.md`, "The tie"; `docs/promises.md`; `CHANGELOG.md`. Cure: a fixed winner and vouching for the store were rejected as unsafe.

## Cause
R13 wants four former voters of some group, and three of every group. A node that is in every group leaves no four, and a group with two voters has no three.

## Fix
In part. [The ties that need not wait](../generation.md#which-ties-must-wait) are gone: with three usable nodes in a zone no node stays in every group, and a short group holds up no other while there is a writer.
A zone with only two usable nodes still has the tie, and that entry shows why no rule can end it.

## Test
`crates/sim/tests/scenarios/ties.rs`. For what remains, `checks/known-bugs/N115-tie-after-a-zone-and-a-node.py` and `unaided.rs` are expected to fail.
