# W3700: a null in a column that draws from a sequence stops `--way-back`

Found by a model testing the last mends of disks, backups and import.

## How it showed
A column's default was `nextval`, and one row had a null there. `--finish --way-back` failed before the pause with `invalid input syntax for type numeric: ""`, which names no table.
It came with W3401's fix. 0.2.0 moved that database.

## Cause
`strays` in `import/sequences.rs` reads each value as `concat(column)::numeric`, and `concat` of a null is the empty text.

## Fix
None yet, and none was tried. The query should leave nulls out.

## Test
`checks/known-bugs/W3700-a-null-in-a-drawn-column-stops-the-way-back.py`, which is expected to fail.
