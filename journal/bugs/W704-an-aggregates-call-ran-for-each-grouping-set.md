# W704: an aggregate's call ran for each grouping set

## How it showed
`SELECT sum(pay(id)) FROM due GROUP BY ROLLUP (amount)` paid each row twice, and a `CUBE` of two keys four times. PostgreSQL 15 paid once.

## Cause
Each row is copied for each set, and the aggregates' inputs were computed from the copies.

## Fix
An input that calls a user's volatile function is computed before the copying, and only if the aggregate's `FILTER` passes.

## Test
`crates/server/tests/scripts/calls_in_grouping_sets.sql`, whose expected output is PostgreSQL's. It fails without the fix.
