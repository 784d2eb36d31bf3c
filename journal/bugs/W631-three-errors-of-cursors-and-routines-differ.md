# W631: three errors of cursors and routines differ from PostgreSQL's

## How it showed
Comparisons with PostgreSQL 15 found these. All three are older than the fixes for W609 to W618.

1. A client's `FETCH` fails, and it rolls back to a savepoint that is newer than the cursor. The next `FETCH` gets `34000`, and so does a `CLOSE`. PostgreSQL gives `55000`, and allows the `CLOSE`.
2. `RETURN QUERY` of a write without `RETURNING` runs the write, and then fails with `42804`. The write is undone, but a sequence that it used has moved. PostgreSQL gives `42601` and runs nothing.
3. In a function `f(a)` with a row variable `f` that has no field `a`, `f.a` reads the parameter. PostgreSQL gives `42703`.

## Cause
1. A `FETCH` takes its cursor out of the session's list, and puts it back only if it succeeds.
2. The statement's columns are checked after it has been started.
3. If the row has no such field, `f` is taken for the function's label.

## Fix
1. The cursor is put back, marked as failed and without its query. A commit does not keep it, even if it was declared `WITH HOLD`.
2. Such a write is compiled, so that its own errors come first, and is then refused with `42601`.
3. The binder no longer falls back on the label once the row has won the name.

The third change at first broke routines that had worked. A row was taken to be in the same block as a labelled variable if its block had the same label, so in `f(f t)` with an inner
block `<<f>>`, that block's `f.n` failed. The fallback had hidden this, except where the row had such a field, which was then read or written instead. Blocks now have numbers.

A review of that, with 2,596 routines, found 190 that PostgreSQL runs and that failed here, of which 12 had worked by way of the fallback. In PostgreSQL a variable without fields does not hide
an outer row of its name from `r.id`. Now it does not here either, and every one of those routines that PostgreSQL runs gives its answer.

A portal that fails in the protocol's Execute is still closed, and `RETURN QUERY` of DDL still gives `42804`.

## Cost
A routine that read a parameter in the third way now fails, as it does in PostgreSQL.

## Test
`crates/server/tests/server/routine_corners.rs` has one for each. `failed_cursors.sql` and `routine_refusals.sql`, in `crates/server/tests/scripts`, have PostgreSQL's output. All fail on the old code.
The end of `routine_labels.sql` has the blocks that share a label, and the hidden row.
