# W379: an inner join's `USING` column came from the other side than PostgreSQL's

## How it showed
Joining an `integer` 1 to a `numeric` 1.00 with `USING` gave `1`, where PostgreSQL gives `1.00`.

## Cause
The merged column was always the left one. PostgreSQL takes the right one if only the left needs a conversion, of its type or its modifier.

## Fix
The binder does the same, for the types whose equal values may differ.

## Cost
A query or a stored view that groups such a join by the left table's column, and selects the merged one, now fails with `42803`, as it does in PostgreSQL.

## Test
The fourth part of `crates/server/tests/scripts/two_types.sql`, whose answers were recorded from PostgreSQL.
