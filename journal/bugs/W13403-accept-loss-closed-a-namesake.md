# `--accept-loss` closed a database of the same name in another cluster

Found by a model that tried to break the fixes of `import`, before their release.

## How it showed
The command was given a staging cluster. It closed that one's database, and said that Ledgerline was closed, while production stayed open.

## Cause
The fix of K208 knew the move's destination by its name alone.

## Fix
The source records the ids of the cluster and of the database, and only that one is closed.

## Test
`a_return_with_loss_closes_no_namesake_in_another_cluster` in `crates/ledgerline/tests/cluster/replication/import_return.rs`.
