# N115: A tie after a zone and a node needs an operator: a regression from 0.1.0

Found by a model reading the project's records.

## How it showed
A tie after a zone and a node needs an operator: a regression from 0.1.0. If the lost node is in every group, commits stop until a lost node restarts or someone runs `declare-lost`; spares and new nodes do not help. That is always so on six nodes or with under three groups, and on nine from a repair until segments spread back. A group with two copies also blocks every other group's repair, and growth.
Recorded: `journal/generation.md`, "The tie"; `docs/promises.md`; `CHANGELOG.md`. Cure: a fixed winner and vouching for the store were rejected as unsafe.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N115-tie-after-a-zone-and-a-node.py`, which is expected to fail.
