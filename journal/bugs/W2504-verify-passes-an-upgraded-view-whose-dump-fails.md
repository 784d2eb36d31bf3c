# W2504: `verify` passes an upgraded view whose dump fails

Found by a model testing backups and upgrades.

## How it showed
`verify` passed, but the dump's `CREATE VIEW` got "cannot cast type". With such a cast in a check or a generated column, the table and its rows do not restore.

## Cause
The binder (`planner/src/bind/coerce.rs`) allows the cast only in stored SQL. `verify` binds the text as stored, and the dump shows it unchanged.

## Fix
The binder notes a row's cast that only stored SQL may make, and `verify` names its definition with the remedy. That includes the cast of a
partition that has since been detached. The dump still shows the cast until the definition is made again, and `verify` still reads no routines or domains.
Rewriting the stored casts at the upgrade was not tried.

## Test
`a_stored_cast_of_a_whole_row_to_an_unrelated_type_still_goes_by_position` and `a_detached_partitions_casts_go_by_name_and_are_named_since_no_dump_restores_them`.
`the_dump_of_such_a_cast_restores` shows the rest, and is expected to fail.
