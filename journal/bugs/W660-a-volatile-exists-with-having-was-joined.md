# W660: a volatile `EXISTS` with a `HAVING` was joined

## How it showed
After the first fix of W656, `EXISTS (SELECT FROM drawn GROUP BY id HAVING id = n)` drew from its sequence once. PostgreSQL 15 and the earlier code draw for each outer row, so other rows matched.

## Cause
Once it is bound, a `HAVING` looks like a `WHERE`. PostgreSQL neither joins nor hashes an `EXISTS` that has one.

## Fix
The binder notes whether a volatile `EXISTS` has a `HAVING` or reads a query further out. Either keeps it running for each row. The join itself was later undone (W656).

## Test
`crates/server/tests/scripts/volatile_exists.sql` has PostgreSQL 15's output, which the old code does not give.
