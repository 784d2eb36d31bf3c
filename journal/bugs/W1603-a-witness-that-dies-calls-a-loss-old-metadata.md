# W1603: a loss is shown as old metadata if its only witness dies

Found by a model that tested the mends of recovery.

## How it showed
The node died in the half second in which it asks the voters. Its disk is kept. It came with W504's fix, whose bug was worse.

## Cause
`Quarantine::record` writes the objection before the report, and nothing could tell that from a refusal.

## Fix
An objection names its cut. Once the volume has recorded a commit after that cut, the metadata is not old, and `Registration::settle_objection` reads it as a report of a loss.
`status`, the writer's alarm, `acknowledge-loss`, `remove`, and a start on an emptied folder all go by that. Writing the report with the objection was dropped, as that is W504's false alarm.
Until the first commit, `status` still speaks of old metadata.

## Test
`a_witness_that_dies_as_it_asks_the_voters_still_raises_the_alarm` in `crates/sim/tests/scenarios/rollback.rs`.
