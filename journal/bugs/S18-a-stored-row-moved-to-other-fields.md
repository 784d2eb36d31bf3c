# S18: a stored `ROW` moved to other fields

Found by a model testing the newer SQL features.

## How it showed
After `DROP ATTRIBUTE fee, ADD ATTRIBUTE tip`, a view's default `ROW(1, 200)` stored the fee as the amount.

## Cause
The guard of stored SQL compared what a text reads, and a `ROW` reads nothing. It did not convert a default to its type either, so only a changed number of fields was noticed.

## Fix
The binder notes which fields each `ROW` and each record in a literal fills, by their columns' ids, and the guard compares those. So it covers views' queries and bound bodies too. An object that holds the type counts as changed even if the last field gave way to one of the same name and type. `ALTER COLUMN … TYPE` to another composite type under a `ROW` default is `42804`, as in PostgreSQL.

A prepared statement's literal is still read again after such a change. PostgreSQL parses it again too, once its plan is invalid.

## Test
`fields_cannot_be_replaced_under_stored_sql_that_lists_them` and `typed_defaults.sql`. Both fail on the old code.
