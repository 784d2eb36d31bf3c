# W2504: `verify` passes an upgraded view whose dump fails

Found by a model testing backups and upgrades.

## How it showed
`verify` passed, but the dump's `CREATE VIEW` got "cannot cast type". With such a cast in a check or a generated column, the table and its rows do not restore.

## Cause
The binder (`planner/src/bind/coerce.rs`) allows the cast only in stored SQL. `verify` binds the text as stored, and the dump shows it unchanged.

## Fix
None yet.

## Test
`checks/known-bugs/W2504-verify-passes-an-upgraded-view-whose-dump-fails.py`, which is expected to fail.
