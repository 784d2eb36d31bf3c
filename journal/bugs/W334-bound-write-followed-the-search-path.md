# W334: a bound write followed the search path to another table

## How it showed
A client bound `INSERT INTO t …` to a named portal, changed `search_path`, and executed the portal. The row went into the new schema's `t`.
PostgreSQL puts it in the table that was meant at the Bind.

## Cause
A write starts at its Execute, and a statement that is out of date by then is compiled again, in the session's present path.

## Fix
If the path has changed since the Bind and the statement would now use other tables, the Execute fails with `0A000`.
Its other names, such as those of functions, are still looked up again. `docs/sql.md` says so.

## Cost
Such a write is refused, where PostgreSQL runs it.

## Test
`a_bound_write_does_not_follow_the_search_path_to_another_table`, in `crates/server/tests/server/extended.rs`.
