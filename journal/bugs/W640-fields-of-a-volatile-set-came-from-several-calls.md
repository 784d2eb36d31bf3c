# W640: the fields of `(f()).*` came from several calls of a volatile set-returning function

## How it showed
It was found by comparing calls of `nextval` with PostgreSQL 15 in a review of W592. With a `pop()` that deletes one job and returns it as a set, `SELECT (pop()).*`
deleted one job for each column, and showed a row that mixed them. PostgreSQL calls it once. A user's function is volatile unless it is declared otherwise.

## Cause
The star becomes one copy of the call for each field, and only calls that are not volatile were merged. PostgreSQL's planner merges like set-returning calls
whatever their volatility, unless each is a whole output.

## Fix
The binder does the same (`extract_shared_sets`, in `sql/src/bind/select.rs`). It leaves two calls apart wherever PostgreSQL might: if they have a subquery, if one has a default
where the other has an argument, if both are whole outputs, or if a `COLLATE` has been bound and they are not copies of one piece of text.
A first attempt lacked the second and third conditions, and changed 14 right answers among 713 generated queries. With them, two more runs of that size changed none, and mended 309.

## What remains
The last two conditions are wider than PostgreSQL's, so such calls are still made twice. Binding drops a `COLLATE`, and does not know by then which outputs are keys, and to merge too much is worse.
Dropping each condition was built, tried on about 975 generated queries, and undone. Without the one on whole outputs, 16 were mended and 10 spoiled, as by merging two keys of a `DISTINCT`.
Without the one on `COLLATE`, 97 were mended and 82 spoiled, since `f('a' COLLATE "C")` and `f('a')` became one call.

The comparison also showed that `BETWEEN` accepted a set-returning call. It now fails with `42804`, as in PostgreSQL, except in a stored view. `between_refuses_a_set` shows that.

## Cost
A statement that has several such calls, and a literal in a volatile one, is planned anew for each value of its literals.

## Test
`crates/server/tests/scripts/shared_sets.sql` fails on the old code, and its expected output is PostgreSQL's. What remains has tests in `crates/server/tests/server/volatile_calls.rs`, which are expected to fail.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
