# W674: a key is checked before a trigger defers it and removes the parent

## How it showed
Generated deferred triggers were compared with PostgreSQL 15. An `INSERT` wrote two children of one parent, under a key that was deferrable but immediate.
The first row's `AFTER` trigger deferred the key and deleted the parent. PostgreSQL failed the `INSERT` with `23503`, and Ledgerline the `COMMIT`.

## Cause
`find_parent` locks a parent as the child is written, and then queues no check. PostgreSQL checks the second child after the first one's trigger.
The deletion's own check, which is deferred, still finds the children, so no orphan is committed.

## Fix
None, and none was built. A fix would queue the check of a deferrable key whenever the statement may run a routine, which changes when such writes lock their parents.

## Cost
None.

## Test
`crates/server/tests/server/early_key_checks.rs` has one that is expected to fail, and one that shows that the commit is refused.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
