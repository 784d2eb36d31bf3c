# L6: a first copy stored null for a published generated column

A model testing import and subscriptions found it in 0.2.0.

## How it showed
PostgreSQL 18 published a generated column. Streamed rows had its value, and all 100 copied rows had null.

## Cause
The copy left out every generated column, as the stream does up to PostgreSQL 17.

## Fix
From 18 on, the copy takes exactly the columns that the publication lists. Doing so for all versions would be wrong, since 15 lists generated columns that it does not send.

## Test
`a_generated_column_is_copied_if_the_source_publishes_it`, in `crates/ledgerline/tests/cluster/replication/first_copy.rs`. The suite has only PostgreSQL 15, so a proxy gives it the version of 18.
