# W333: `FOR KEY SHARE` showed half a transfer

## How it showed
At `READ COMMITTED`, beside three clients that made transfers, 40 of 1,140 sums over `SELECT n FROM t FOR KEY SHARE` were wrong. On PostgreSQL none of 3,813 was.

## Cause
Every row lock gave the row's newest version. But this one does not keep writers out, so a transfer could commit between two rows of the query.
PostgreSQL gives the snapshot's version unless the writer's lock conflicted with `FOR KEY SHARE`.

## Fix
The query keeps the snapshot's version of a row that still has its primary key, and the unique values that the query reads. Once it has had to wait for
such a lock it gives the newest versions, as before, so that it shows what the writer that it waited for has left.

A commit does not record which lock its writer held, so this is not PostgreSQL's rule exactly. After a writer that took `FOR UPDATE` and was not waited for,
PostgreSQL gives the newest version, and we give the snapshot's. After a wait, it gives the snapshot's version of rows that others merely updated, and we give
the newest. On both, a query that waits can mix older rows with newer, as `FOR SHARE` does. `docs/sql.md` lists the difference.

## Cost
A statement asks twice for the first such lock that it must wait for.

## Test
`key-share-shows-no-half-of-a-transfer`, in `crates/server/tests/schedules/key_changes.txt`. The schedule after it guards the case that waits.
