# W380: `NULLIF` turned a date into a timestamp

## How it showed
`nullif(d, now())` of a `date` gave a `timestamptz` at midnight, and so did a `timestamp`. PostgreSQL gives the left operand as it is.

## Cause
The result is the left operand as `=` takes it. PostgreSQL has an `=` for each pair of these types, while here one operand is converted.

## Fix
A date or a timestamp is converted only for the test. Stored SQL keeps the old meaning: see W383.

## Cost
Arithmetic on the result may have another type than before: `nullif(date, timestamp) - date` is now an integer. Such a `NULLIF` can no longer be stored.

## Test
The fifth part of `crates/server/tests/scripts/two_types.sql`, whose answers were recorded from PostgreSQL.
