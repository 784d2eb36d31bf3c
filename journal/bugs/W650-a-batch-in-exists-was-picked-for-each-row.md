# W650: a batch inside `EXISTS` was picked again for each row

## How it showed
`DELETE FROM outbox WHERE EXISTS (SELECT FROM (SELECT id FROM outbox ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED) b WHERE b.id = outbox.id)`
deleted all 600 rows, where PostgreSQL 15 deletes three. An `UPDATE` did the same, and a sample by `ORDER BY random() LIMIT n` had another size than `n`.

## Cause
An `EXISTS` that locks rows or is volatile is not made a join, so all of it ran for each outer row. A query that locks passes over the rows that its statement has
written, so each run gave the next three.

## Fix
Within an `EXISTS`, a query with a `LIMIT` that reads no outer column, and has a lock or a volatile call, is stored like a `WITH` query. That is not done in the repeated part
of a recursion. A correlated `IN` or scalar subquery still runs for each row, as it does in PostgreSQL. PostgreSQL can repeat the batch of an `EXISTS` too, if it chooses a nested loop.

The first form of this fix also stored the plain outputs that a query computed from the batch, so `10 / n` failed although the `WHERE` had `n <> 0`. Those are now left outside it.

## Test
`crates/server/tests/scripts/claimed_batches.sql` has PostgreSQL 15's output, which the old code does not give.
