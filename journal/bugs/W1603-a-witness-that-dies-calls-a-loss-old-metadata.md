# W1603: a loss is shown as old metadata if its only witness dies

Found by a model that tested the mends of recovery.

## How it showed
The node died in the half second in which it asks the voters. Its disk is kept. It came with W504's fix, whose bug was worse.

## Cause
`Quarantine::record` writes the objection before the report, and `status` cannot tell that from a refusal.

## Fix
None yet.

## Test
`checks/known-bugs/W1603-a-witness-that-dies-calls-a-loss-old-metadata.py`, which is expected to fail.
