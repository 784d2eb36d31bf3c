# W100: a literal that depends on the time zone or the clock was read again at each run

## How it showed
A prepared `WHERE at >= '2020-01-01'` counted other rows after `SET TIME ZONE`, and so did a PL/pgSQL function and an open cursor.
`'now'` and `'today'` moved on too. PostgreSQL keeps the first instant.

## Cause
Sessions share plans, so the binder left such a literal as a cast, which ran with the plan.

## Fix
`sql/src/moment.rs` lets the binder make a constant of it, and reports the time zone, and the time if that mattered. A prepared statement
keeps that moment and is compiled with it again. For PL/pgSQL the session keeps one for each statement that it has run, and takes only a
compilation with the same moment. A bare literal after `:=` is treated alike. SQL functions, a declaration's default and `EXECUTE` of a
string still read theirs each time, as in PostgreSQL.

The literal is read again after a change to the search path or to a relation that the statement names. PostgreSQL also does so whenever
else it happens to drop the plan, for example after an automatic `ANALYZE`. We do not imitate that.

## Cost
Code that relied on `'now'` moving must say `now()`, as it must on PostgreSQL. A routine's statement with such a literal takes two locks
at each run. If it reads the clock, each session compiles it for itself, and again when more than eight take turns on one thread.

## Test
`crates/server/tests/scripts/literal_moments.sql`.
