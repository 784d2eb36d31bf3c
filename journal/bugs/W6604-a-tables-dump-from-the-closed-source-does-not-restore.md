# W6604: a table's dump from the closed source does not restore

Found by a model testing the mends of imports.

## How it showed
After `--finish`, the restore of `pg_dump --table` or `--schema` in one transaction failed with `schema "ledgerline_closed" does not exist`. A dump of the whole database restores.

## Cause
The triggers of N130's fix, from `install` in `import/guard.rs`, are dumped with their tables, and their function is not.

## Fix
None, and nothing was tried. `pg_dump` prints every trigger of a table but the internal ones, which only a write to the catalog could make. Without the triggers the commits of N130 and W6109 are lost, which is worse.
The guide says to dump the whole database, or to drop their schema first.

## Test
`checks/known-bugs/W6604-a-tables-dump-from-the-closed-source-does-not-restore.py`, which is expected to fail.
