# G5: a `SERIALIZABLE` transaction ran at `READ COMMITTED` after concurrent DDL

Found by a model testing recovery.

## How it showed
One pipeline sent `CREATE INDEX CONCURRENTLY` and `BEGIN ISOLATION LEVEL SERIALIZABLE`. Reads were not repeatable, and a write skew committed.

## Cause
The statement's last transaction, which it had set to `READ COMMITTED`, stayed open until the Sync, and the `BEGIN` took it over.

## Fix
Every statement that cannot run in a block now commits as it ends, in `run_utility`. That covers the other `CONCURRENTLY` statements and `VACUUM FULL`.

## Test
`the_next_transaction_in_the_pipeline_has_its_own_isolation_level`, in `crates/server/tests/server/immediate_commits.rs`.
