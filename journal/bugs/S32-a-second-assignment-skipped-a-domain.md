# S32: assigning a part skipped the check of the whole

Found by a model testing domains and composite types.

## How it showed
`SET parts = ARRAY[-5], parts[2] = 1` stored -5 in an array of a domain that forbids it. The table's dump then did not restore.

## Cause
`assign_part` took any test off the earlier value, in order to test once at the end. But the test at the end covers only the column's own domain, and not those of its items and fields.

## Fix
A test is taken off only if it has no rule for items or fields. A part after the whole column is `42601`, as in PostgreSQL. That error alone would not have done: `SET q.r = …, q.r[2] = …` is legal, and had the same fault.

## Test
`crates/sql/tests/scripts/nested_values.sql` has PostgreSQL 15's output, which the old code does not give.
