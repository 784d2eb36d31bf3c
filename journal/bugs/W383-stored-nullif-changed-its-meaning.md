# W383: after W380, an earlier build's unique index on a `NULLIF` admitted duplicates

## How it showed
An earlier build made unique indexes on `nullif(d, at) - since` and on `date_trunc('month', nullif(d, at))`, where `d` is a date and `at` a timestamp. After
the upgrade both admitted duplicates, a search missed a row, and `ledgerline_verify` found wrong entries. A view and a check of that form failed.

## Cause
Expressions are stored as text. With W380 the `NULLIF` became a date, so whatever took it chose another operator or function, and made other keys. Only an index
on the bare `NULLIF` had been provided for.

## Fix
Stored SQL is bound as earlier builds bound it. New SQL whose `NULLIF` would thereby change its type is not stored, and fails with `0A000`. Other queries get PostgreSQL's answer.

## Cost
Such a definition needs a cast on one operand, also in an earlier build's dump. One that is stored already keeps the old type. A query or an `ON CONFLICT` matches
such an index only if it casts the first operand.

## Test
Both tests in `crates/server/tests/server/earlier_builds.rs`.
