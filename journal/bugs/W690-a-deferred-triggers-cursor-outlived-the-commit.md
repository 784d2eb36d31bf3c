# W690: a deferred trigger's cursor outlived the commit

## How it showed
While W617 was being weighed, a deferred trigger opened a named `refcursor` and left it open. After the commit, `pg_cursors` listed it and `FETCH` gave rows from it. PostgreSQL 15 gives `34000`.

## Cause
The session closed its cursors before the commit ran the deferred triggers.

## Fix
The commit closes the cursors that routines have left open once more, after those triggers.

## Test
`a_cursor_that_a_deferred_trigger_leaves_open_ends_with_the_commit`, in `crates/server/tests/server/routine_corners.rs`.
