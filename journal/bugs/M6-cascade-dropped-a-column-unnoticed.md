# M6: stored SQL did not notice a column that went by `CASCADE`

## How it showed
After `DROP TYPE … CASCADE` had taken a column, a view that never read it failed with `42703`, if another column had been renamed before. A
`BEGIN ATOMIC` body that inserted by position put an amount in the column of the fee.

## Cause
Only `ALTER TABLE` brought stored SQL up to date after it had dropped a column.

## Fix
Every `DROP` that takes a column from a table that stays now does so (`sql/src/ddl/drop.rs`). The view follows. Under the body the drop is
refused with `0A000`, where PostgreSQL drops the routine too.

## Test
The two schedules about a column that goes with its type in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
