# W6110: the way back drops the rows of a newer partition

Found by a model testing import, streams and dumps.

## How it showed
After the source had subscribed to the way back, both sides were given next month's partition. Of two charges on Ledgerline, the source got only the one in the old partition. The printed statement then opened it with no error.

## Cause
PostgreSQL passes over a table that is not in `pg_subscription_rel`, and confirms its changes. The guide asks for no `REFRESH PUBLICATION` on the way back, and the statement from `Pause::plan` in `import/pause.rs` does not look for unsubscribed tables, as `Inventory::take` does on the way in.

## Fix
None yet. After adding a table or a partition, run `ALTER SUBSCRIPTION way_back REFRESH PUBLICATION` on the source, which copies its rows.

## Test
`checks/known-bugs/W6110-the-way-back-drops-the-rows-of-a-newer-partition.py`, which is expected to fail.
