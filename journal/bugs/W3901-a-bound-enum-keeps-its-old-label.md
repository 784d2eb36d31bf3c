# W3901: a bound enum keeps its old label

Found by a model testing drivers and rights.

## How it showed
An enum parameter keeps its old label if its statement waits for a migration that renames the label, so triggers and casts store a label that no longer exists.
The row had `open`, and the outbox that its trigger filled had `new`. PostgreSQL stores `open` in both.
0.2.0 has it too.

## Cause
As in W3900: `start_plan` in `sql/src/session/run.rs` keeps `portal.params` when it compiles again, and an enum's value carries its label.

## Fix
A portal that must be compiled again fails with `40001` if a parameter's type has other fields, or has renamed a label, since the parameter was read.

## Test
`a_parameter_does_not_outlive_a_change_of_its_type` in `crates/server/tests/server/driver_habits.rs`.
