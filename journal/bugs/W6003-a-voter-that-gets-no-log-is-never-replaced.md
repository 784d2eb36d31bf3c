# W6003: a voter that answers but gets no log is never replaced

Found by a model testing the core.

## How it showed
**Promise:** checks/PROMISES.md 41: after the loss of a zone and a node, repair makes a fourth copy. **Needs:** the loss of a zone, and a link that drops large packets, as with a wrong MTU.
**Shows:** zone c is killed, and then packets of over 1,000 bytes stop reaching store-a1. No commit that needs it ends in 45 s, although its zone has standbys. `status` counts four copies, and says that it "resumes by itself".
Two runs of random faults met it too. **Control:** all of that node's packets are dropped, and commits resume.

## Cause
By reading: this is a gap in the fix of F4. `judge_progress`, in `crates/protocol/src/leader/upkeep.rs`, judges only the segments that `catch_up::wants` finds behind the durable point.
This voter has all that is durable, since nothing more can become durable without it. It still answers, so `plan_groups` counts it as `Up`.

## Fix
None yet. A voter that leaves a shipped batch unacknowledged for long could count as stuck. Until then, stop the node that `status` waits for.

## Test
`checks/known-bugs/W6003-a-voter-that-gets-no-log-is-never-replaced.py`.
