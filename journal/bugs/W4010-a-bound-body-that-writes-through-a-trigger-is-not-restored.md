# W4010: a bound body that writes through a trigger is not restored

Found by a model testing dumps and the runbook.

## How it showed
A `BEGIN ATOMIC` routine that writes to a view through its `INSTEAD OF` trigger is not restored.
A dump creates triggers after routines.

## Cause
`bind` in `sql/src/ddl/definition/bound_body.rs` plans the write, and so demands a writable view at once. PostgreSQL does so only at the call.

## Fix
A body that is only being stored or examined binds a write to the view that it names, and goes no deeper. Each run finds the
trigger or the table.

## Test
`crates/server/tests/server/dumps.rs`: `writes_through_views_are_restored_before_triggers_and_refreshes`.
