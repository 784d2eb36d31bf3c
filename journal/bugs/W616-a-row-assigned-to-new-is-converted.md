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

## What is still open
Of those 2,489 triggers, 789 differed from PostgreSQL before the type was kept. Four succeeded in both with another answer, all through `pg_typeof(new)`. Those that only PostgreSQL runs get `0A000`, as they did before,
for features such as domains. PostgreSQL refuses all the rest: Ledgerline runs them, as it does `new.*` of a `record`, or gives another code. A review with further triggers found two things.

1. **A wrong answer, now mostly mended.** After `new := (SELECT u FROM u)`, PostgreSQL's `new` has the type `u`. Here `pg_typeof(new)` differed, and of `which(t)` and `which(u)` the wrong one was called.
   A row's value holds its fields but not its type. So each of the two variables now has a tag in a slot of its own, on which every compiled statement that reads it depends, and such a row keeps its type.
   A `record` variable has no tag, so a row that comes from one has lost its type, unless it is the very row that `new` held. Then, and after null or an anonymous row like the table's, the tag says that the type is not known.
   A statement that has read such a variable gets `0A000` for `pg_typeof` of a row, and for a call that is overloaded for another table with the same columns.
   At first any overload by row types was refused. A review found that this failed triggers that had worked, as with `r := old; new := r; PERFORM audit(new)`. A row's fields rule out an unlike table, so those run again.
   Such a trigger is still refused if it asks for `pg_typeof` or the two tables are alike, even for another row in a statement that has read `new`. That was kept, as the old code silently called the wrong function for the other table's row.
   If one statement meets rows of two types in `new`, it is compiled for each, where PostgreSQL keeps the function that it chose first, or fails.
   That doubt is lost by `EXECUTE … USING new` and by `old := new`, which still take the row for the table's. Refusing those would fail triggers that never ask for the type, as the undone fix did.
   If the other table is altered while the variable holds its row, using the row as that table's fails, and the row does not gain an added column as it does in PostgreSQL.
   Of 1,466 triggers and calls, 101 had succeeded with another answer than PostgreSQL's. Now 64 of those agree, 27 are refused and 10 are left. One that had worked is refused, after such an `ALTER`.
2. **A refusal that the fix brought.** After `SELECT a INTO old`, PostgreSQL compares `old` with the table's row until a field decides, and fails only if none does before the rows cease to match.
   That works here for `new = old`, but not for a copy, as in `r := old; r = new`, `new = ANY (ARRAY[old])` or `(SELECT old) = new` (`42804`), nor for `new IN (old, old)` (`42846`). The old code ran these, on a converted row.
   The check at compile time was kept for them, since the one at run time misses some rows that PostgreSQL refuses. For that reason `new NOT IN (SELECT wider FROM wider)` now gives an answer once `new` holds an unlike row, where the old code and PostgreSQL fail.

The fix stays, because the old code silently stored a rounded value or changed the wrong field, and the triggers that are now refused fail in PostgreSQL too whenever their first fields are equal.

## Cost
A trigger that PostgreSQL rejects, and that relied on the conversion or on the table's names, now fails here too.

## Test
`crates/server/tests/scripts/trigger_rows.sql` has PostgreSQL's output, and fails on the old code. So do the first two tests in `crates/server/tests/server/routine_corners.rs`.
The end of `crates/server/tests/scripts/trigger_columns.sql` has assignments that must keep working.
`trigger_row_types.sql` and `new_takes_the_type_of_another_tables_row` fail without the tag, and `the_type_of_a_new_that_was_given_a_record_is_refused` has the refusal.
`a_row_from_a_record_chooses_among_overloads_for_unlike_tables` fails with the first, wider refusal.
The last two tests in `routine_corners.rs` show what is open, and are expected to fail.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
