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
A voter is also judged if it lacks the oldest batch in flight, once that has waited a second and two other voters of its group have it. If it then gains nothing for five seconds, it counts as stuck, and is replaced as in F4.
The two others keep a batch that nobody can take, or a stall of the whole network, from counting against anyone.

## Cost
A voter that needs longer than that for one batch, while commits wait for it, may be replaced needlessly. That costs a copy, and the patience doubles with each verdict.

## Test
`a_voter_that_answers_and_gets_no_log_is_replaced_when_commits_need_it`, in `crates/sim/tests/scenarios/slow_links.rs`.
