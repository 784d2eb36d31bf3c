# Q6: `'30'` was stored as zero in an `interval day` column

## How it showed

`INSERT`, `UPDATE`, `COPY` and defaults stored `'30'` as zero in an `interval day`, and `'2:30'` as two and a half
hours in an `interval minute to second`. PostgreSQL stores 30 days, and two and a half minutes.

## Cause

An interval's fields say how its text is read, but only an explicit cast passed them to the parser. Everything else
read 30 seconds, and then cut that down to whole days.

## Fix

`Binder::try_coerce_to_fit` reads a literal with the modifier of its place, for columns, fields of rows, generated
columns and `USING`. Such a literal is never made a parameter of a shared plan. Defaults, `COPY`, the text of a
record and PL/pgSQL's `:=` pass the modifier too. As in PostgreSQL, a client's parameter, an array literal and a
variable's initial value do not. The items of `ARRAY[…]::interval day[]` do, and so do the members that
`json_populate_record` and its kin read.

## Cost

Statements that differ in such a literal do not share a plan.

## Test

`crates/server/tests/scripts/interval_fields.sql`, whose answers are PostgreSQL's.
