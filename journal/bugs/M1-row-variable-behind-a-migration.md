# M1: a routine that ran across a migration filled its row variables by the old columns

## How it showed

A PL/pgSQL function with `a account%ROWTYPE; SELECT * INTO a … FOR UPDATE` waited behind `ALTER TABLE`. After `DROP
COLUMN` it paid 1 from 1000 and committed 49. After `int` became `numeric` it rounded the balance, and after `ADD
COLUMN` a copy of a row lost the new value. Triggers, `RETURNING * INTO`, outputs and results of the row type did
the same, or failed with 42P13 or 42804. One session was enough if a `DO` block altered the table itself (M1a to
M1c), and a variable of an enum never learnt a new label (M1d).

## Cause

A variable's type was fixed when the routine was compiled. The routine's statements were planned again after DDL,
so `*` had the new columns, and they were poured by position into the old shape.

## Fix

`routine/row_types.rs` has the rules. The declared type now only says which table a variable follows.

- A row from a query takes the table's columns in the catalog that the query was planned in. A loop keeps that
  catalog, since its rows can outlast a `COMMIT` and a migration after it.
- A row that a variable already holds keeps its fields, as in PostgreSQL, and readers of its fields are compiled
  for those. Before it is used whole, as in `a.*`, it follows columns that were dropped, added or renamed.
  Each field carries its column's id for that. Matching by name was tried first, and took "drop `x`, rename `y`
  to `x`" for "drop `y`", so it stored the dropped column's value.
- What cannot be followed fails: a held row that is used whole after a column was retyped, or after one was added
  that may stand in for an old one; an assignment to a held row's field whose name now means another column or
  type, which would round `1000.37` to the old `int`; a row
  variable whose table has given its name to one with other columns; and a function whose result's columns have
  changed, because the statement that called it cannot be planned again. That last error is raised outside the
  function, so none of its handlers can catch it. The code is 40001, or 0A000 if the transaction has changed the
  table itself, as a retry would then not help.

A variable of `table.column%TYPE` keeps the type that it had when the call began, as in PostgreSQL.

## Cost

A function that returns a table's rows, and waits behind any change to its columns, fails once with 40001. A
statement that reads a row variable compares that row's fields with those that it was compiled for on each run.

## Test

`schedules/migrations.txt`, `schedules/ledgerline_only/migrations.txt` and `scripts/changing_row_types.sql`, in
`crates/server/tests`. The first and the last have PostgreSQL's answers.
