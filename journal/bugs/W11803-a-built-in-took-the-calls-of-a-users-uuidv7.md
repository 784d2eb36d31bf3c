# W11803: a built-in took the calls of a user's `uuidv7()`

Found by a model testing upgrades.

## How it showed
An application had its own `uuidv7()`, which put a shard's number into each id. After the upgrade to 0.3.0 its statements and routines called the built-in.

## Cause
The built-in is in `pg_catalog`, which is searched first. PostgreSQL 15 has no such function, so there the user's is called.

## Fix
A built-in whose name PostgreSQL 15 lacks comes last in the search. The rule is derived from the list of PostgreSQL's functions, so it covers any later addition. Our own `ledgerline_` functions stay first.
Defaults and views keep the function that they were bound to. Ids that 0.3.0 stored cannot be told from others by the database.

## Test
`crates/sql/tests/schedules/built_in_names.txt`, which PostgreSQL plays too.
