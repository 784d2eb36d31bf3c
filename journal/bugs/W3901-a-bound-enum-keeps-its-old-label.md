# W3901: a bound enum keeps its old label

Found by a model testing drivers and rights.

## How it showed
An enum parameter keeps its old label if its statement waits for a migration that renames the label, so triggers and casts store a label that no longer exists.
The row had `open`, and the outbox that its trigger filled had `new`. PostgreSQL stores `open` in both.
0.2.0 has it too.

## Cause
As in W3900: `start_plan` in `sql/src/session/run.rs` keeps `portal.params` when it compiles again, and an enum's value carries its label.

## Fix
None yet.

## Test
`checks/known-bugs/W3901-a-bound-enum-keeps-its-old-label.py`, which is expected to fail.
