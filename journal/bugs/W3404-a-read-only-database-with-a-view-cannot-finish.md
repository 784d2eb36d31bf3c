# W3404: a read-only database with a materialized view cannot finish

Found by a model testing the mends of import.

## How it showed
With `default_transaction_read_only` stored for the source's database, `--finish` failed with "cannot execute CREATE TABLE in a read-only transaction". 0.2.0 moved it.

## Cause
`import/views.rs` opened its own session on Ledgerline, which kept the imported setting.

## Fix
It connects as the command's other sessions do.

## Test
`a_read_only_database_moves_with_its_materialized_views`, in `crates/ledgerline/tests/cluster/replication/import_edges.rs`.
