# W334: a bound write followed the search path to another table

## How it showed
A client bound `INSERT INTO t …` to a named portal, changed `search_path`, and executed the portal. The row went into the new schema's `t`.
PostgreSQL puts it in the table that was meant at the Bind. Functions, sequences and types followed the path too, and so did `DECLARE` and `CREATE TABLE AS`.
A table or function that the session itself made earlier in the path had the same effect.

## Cause
A write starts at its Execute, and a statement that is out of date by then is compiled again, in the session's present path.

## Fix
A plan lists what each of its names stood for, in order. If the session has changed its path or the catalog since the Bind, and compiling the statement
again gives another list, the Execute fails with `0A000`. A `CALL` runs what was bound, and so needs no check.

The query of `CREATE TABLE AS` and its kin is compiled only when it runs, so those are refused after any change of the path. Since
[W410](W410-bound-create-table-as-saw-later-ddl.md) they are refused after their session's DDL too.

## Cost
Such a statement is refused, where PostgreSQL runs it. A plan keeps four bytes more for each name.

## Test
`a_bound_write_does_not_follow_the_search_path_to_another_table` and the two tests after it, in `crates/server/tests/server/extended.rs`.
