# W6110: the way back drops the rows of a newer partition

Found by a model testing import, streams and dumps.

## How it showed
After the source had subscribed to the way back, both sides were given next month's partition. Of two charges on Ledgerline, the source got only the one in the old partition. The printed statement then opened it with no error.

## Cause
PostgreSQL passes over a table that is not in `pg_subscription_rel`, and confirms its changes. The guide asks for no `REFRESH PUBLICATION` on the way back, and the statement from `Pause::plan` in `import/pause.rs` does not look for unsubscribed tables, as `Inventory::take` does on the way in.

## Fix
The statement that opens the source fails while its subscription lacks a table, or has not copied it, and says to `REFRESH PUBLICATION`. The guide asks for that after each new table.
Nothing on the source shows the gap once the subscription is dropped, so the guide says to open the source first.

## Test
`the_source_does_not_open_without_the_rows_of_a_table_that_it_has_not_followed`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
