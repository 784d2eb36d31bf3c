# W616: a row that is assigned to `NEW` is converted

## How it showed
A trigger ran `new := (new.id, 1.5)` on a table of two integers, and stored 2. PostgreSQL 15 fails with `42804` when the row is returned.

## Cause
In PostgreSQL `NEW` and `OLD` are records, which take the types and names of whatever row they are given. Here they had the table's row type, so an assignment converted each field.

The row took the table's names and modifiers too. After `SELECT new.b, new.a INTO new`, PostgreSQL's `new.b` is the first field, and Ledgerline's was the second.
After `new := ROW(…)`, PostgreSQL fails `new.a` with `42703`, and Ledgerline read it.

## The fix that was undone
Such an assignment was refused with `0A000` if the row had another width or other types than the table's (222552b7). In a review, 21 triggers that ran as in PostgreSQL then failed, and their
writes with them. None returned the row that it had assigned: one began with `old := ROW(NULL)`, and another used `OLD` as scratch space. The old bug met only triggers that PostgreSQL rejects, so it was the lesser.

## Fix
No assignment is refused. A row with the table's names and types is taken as before. Any other is kept as it is, and while the variable holds it, statements are compiled for its fields,
as they are for a `record` (`crates/sql/src/routine/trigger_rows.rs`). `RETURN` already failed with `42804` for a row of other types. In a trigger it now does so too if a modifier would change a value.
As in PostgreSQL, the row cannot be cast back to the table's type, which `RETURN coalesce(new, old)` would do. A `CALL` that needed that cast at first gave `XX000`, and now gives `42846`.

About 2,500 triggers, the review's among them, were run on PostgreSQL 15, the old code and the new. A first version refused four that had worked: they compared such a row with the table's,
and an early field decided before the one of another type. That comparison is now checked as it runs.

## What still differs
PostgreSQL refuses more uses of such a row than Ledgerline does, such as `new.*`, as it does of any `record` variable.
`pg_typeof(new)` does not name another table whose row it holds. [sql.md](../../docs/sql.md) lists these.

## Cost
A trigger that PostgreSQL rejects, and that relied on the conversion or on the table's names, now fails here too.

## Test
`crates/server/tests/scripts/trigger_rows.sql` has PostgreSQL's output, and fails on the old code. So do the first two tests in `crates/server/tests/server/routine_corners.rs`.
The end of `crates/server/tests/scripts/trigger_columns.sql` has assignments that must keep working.
