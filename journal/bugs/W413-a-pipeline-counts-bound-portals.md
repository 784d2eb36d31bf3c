# W413: a pipeline's bound portals decide what may run after them (not mended)

## How it showed
Without `BEGIN`, a client bound a query, did not execute it, and sent another statement before the Sync. `VACUUM` and `CREATE INDEX CONCURRENTLY` failed with `25001`,
and a routine's `COMMIT` with `2D000`, where PostgreSQL runs them. `LOCK` was accepted, where PostgreSQL fails with `25P01`. A write that was bound
before a `VACUUM` could still be executed, where PostgreSQL fails with `34000`. The same holds for `DROP INDEX CONCURRENTLY`, which is one transaction here.
A `WITH HOLD` cursor that the pipeline has declared causes the `2D000` too.

## Cause
A bound query takes its snapshot and its locks at once, and so counts as a statement of the transaction. One flag, that the statement is alone in its
transaction, decides both what may commit and whether a `LOCK` is useless. `VACUUM` commits nothing here, so it ends no portal.

## Fix
None. A statement that commits would have to end a query that is under way, whose state belongs to the transaction. The refusals change nothing, and what is
accepted does what the client asked. [W411](W411-bound-write-outlived-its-transaction.md) mended the case of a bound write and a real commit.

## Cost
None.

## Test
The tests marked W413 in `crates/server/tests/server/extended.rs` are expected to fail.
