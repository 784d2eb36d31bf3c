# W333: `FOR KEY SHARE` showed half a transfer

## How it showed
At `READ COMMITTED`, beside three clients that made transfers, 40 of 1,140 sums over `SELECT n FROM t FOR KEY SHARE` were wrong. On PostgreSQL none of 3,813 was.

## Cause
Every row lock gave the row's newest version. But this one does not keep writers out, so a transfer could commit between two rows of the query.
PostgreSQL gives the snapshot's version unless the writer's lock conflicted with `FOR KEY SHARE`.

## Fix
The query keeps the snapshot's version of a row unless that has had a key update since, as PostgreSQL does. [W335](W335-key-share-missed-a-writer-for-update.md)
says how it can tell.

A first fix went by whether the statement had waited for a lock, and gave the newest version of every row from then on. That still showed half of a transfer
that committed during the wait. On both servers a query can mix older rows with newer if a writer took `FOR UPDATE`, as `FOR SHARE` does.

## Cost
See W335.

## Test
The schedules whose names begin with `key-share-shows-no-half-of-a-transfer`, in `crates/server/tests/schedules/key_changes.txt`.
