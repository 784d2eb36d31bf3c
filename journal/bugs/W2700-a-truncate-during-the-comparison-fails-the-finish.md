# W2700: a `TRUNCATE` during the comparison fails `import --finish`

The generated test of import found it.

## How it showed
`--finish` said that tables differed, and listed rows that only Ledgerline had, although both sides were equal. Nothing was lost, and the source stayed in use.

## Cause
PostgreSQL shows a table as empty to a snapshot from before it was truncated. The first copy allowed for that, and the comparison did not.

## Fix
A table that differs and whose file the source has replaced meanwhile is compared again from a new snapshot, up to ten times. Locking the tables first would have stalled the source's clients behind the `TRUNCATE`.

## Test
`a_table_that_the_source_empties_during_the_comparison_is_compared_again`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
