# W461: after W380, an earlier build's index on a function with a `NULLIF` no longer matched its rows

## How it showed
An earlier build made a unique index on an `IMMUTABLE` function whose quoted body was `SELECT nullif(d, at)::text`, for a date `d` and a timestamp `at`.
After the upgrade the function gave other keys. The index admitted duplicates, and `ledgerline_verify` found every entry wrong.

## Cause
W383 kept the old meaning only for SQL that is bound when it is stored. A quoted body is bound when it runs, and nothing records which build stored it.

## Fix
Such a `NULLIF` is refused with `0A000` in an immutable function's body. The hint names the cast that gives the old meaning, with which the index is right again.
The old meaning could not simply be kept, since it would be a wrong answer for a new function.

## Cost
An earlier build's immutable function of that form fails, and so do writes to a table with an index on it, until `CREATE OR REPLACE FUNCTION` adds the cast.
A function that is falsely called immutable, because it leaves the `NULLIF` to `EXECUTE` or to one that is not, was left to W462.

## Test
`an_index_on_a_function_with_such_a_nullif_admits_no_duplicate` in `crates/server/tests/server/earlier_builds.rs`.
