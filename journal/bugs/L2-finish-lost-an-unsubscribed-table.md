# L2: `import --finish` succeeded without a table's rows

A model testing import and subscriptions found it in 0.2.0.

## How it showed
A table was published but not subscribed, and empty at the comparison. The source then confirmed 55 rows, Ledgerline had none, and the command said that it had every commit.

## Cause
It asked only the source whether each table was published. A subscription drops the changes of a table that it does not list, as PostgreSQL's does.

## Fix
`import/inventory.rs` requires each table to be published whole, subscribed under its name, and copied. It is taken before the comparison and again in the pause, and must not have changed.
That covers the kin: a table that was made again or renamed here, a row filter, a column list, fewer published actions, a table that left the publication for a while, and a rewrite by `ALTER COLUMN`.
A disabled subscription now fails the command, which used to wait for ever. Writes that clients make in Ledgerline after the comparison are still not noticed.

## Test
`finish_refuses_an_empty_table_whose_changes_would_not_arrive` and `finish_refuses_a_table_that_has_bypassed_the_stream_since_the_comparison`, in `crates/ledgerline/tests/cluster/replication/import_proof.rs`.
