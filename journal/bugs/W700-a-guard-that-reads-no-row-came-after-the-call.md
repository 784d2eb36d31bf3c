# W700: a guard that reads no row came after the call

## How it showed
`WITH p AS (SELECT pay(1)) INSERT … SELECT … FROM p WHERE NOT EXISTS (SELECT FROM paid WHERE id = 1)` paid again although the guard was false, and so did any
other condition that reads no row. Conversely, `UPDATE … WHERE id = 9 AND (SELECT pay(9) > 0)` did not pay if the row was missing. PostgreSQL 15 does neither.

## Cause
PostgreSQL tests such a condition once, before it reads anything. Ledgerline tested it on each row, after the row had been made, and never if there was none.

## Fix
If a filter, an inner join or their inputs call a user's volatile function, `plan/gate.rs` takes out the terms that read none of the inputs and runs the rest only if
they hold. Other queries keep their plans. It costs one search of the input while planning, and such an `UPDATE` or `DELETE` does not take the short way by key.

Three kinds of term are not tested first, because PostgreSQL does not do so: the `HAVING` of a `ROLLUP` or a `CUBE`, an outer join's condition that has been moved
into a join beneath it, and the terms beside a constant null. The first form of this fix tested them, and so left out a call, raised an error or made a call.

A division by zero beside a constant null, as in `WHERE 6 / n <> 2 AND NULL`, can now go unnoticed in a query that calls such a function. A generated query gave no rows
where PostgreSQL and the old code fail with `22012`. It is listed under W705.

## Test
`crates/server/tests/scripts/guards_without_rows.sql`, whose expected output is PostgreSQL's. It fails without the fix.
`a_division_by_zero_is_noticed_beside_a_null` in `crates/server/tests/server/writing_calls.rs` shows the lost error, and is expected to fail.
