# C106: `CREATE DATABASE` in a pipeline reported success and was undone

Found by a model testing clients and connectors.

## How it showed
`CREATE DATABASE` and `SELECT 1 / 0` were sent before one Sync. The first gave its tag, and there was no database. A dropped one came back likewise.

## Cause
As in [G5](G5-serializable-ran-at-read-committed.md), the statement left its transaction open until the Sync.

## Fix
It commits as it ends. So does `DISCARD ALL`, whose reset of the role and the settings a later error also undid.

## Test
`a_later_error_in_the_pipeline_does_not_undo_it`, in `crates/server/tests/server/immediate_commits.rs`.
