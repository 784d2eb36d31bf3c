# W4010: a bound body that writes through a trigger is not restored

Found by a model testing dumps and the runbook.

## How it showed
A `BEGIN ATOMIC` routine that writes to a view through its `INSTEAD OF` trigger is not restored.
A dump creates triggers after routines.

## Cause
`bind` in `sql/src/ddl/bound_body.rs` plans the write, and so demands a writable view at once. PostgreSQL does so only at the call.

## Fix
None yet. Quote the body, or create the routine after the restore.

## Test
`checks/known-bugs/W4010-a-bound-body-that-writes-through-a-trigger-is-not-restored.py`.
