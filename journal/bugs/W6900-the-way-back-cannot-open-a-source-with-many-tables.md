# W6900: the way back cannot open a source with many tables

Found by a model mending imports.

## How it showed
A source on PostgreSQL 15's defaults had 3,000 tables and partitions with `serial` keys. After `--finish --way-back`, the printed statement failed with `53200`, and the source stayed closed. It is as old as the fix of N131.

## Cause
The statement is one transaction. It locks each table that draws from a sequence, with its indexes and its sequence, and then each trigger of `ledgerline_way_back`.

## Fix
[`import --return`](../failing-back.md) replaces the statement. It sets fifty sequences in a transaction, and drops one trigger in each.

## Test
`a_source_that_an_earlier_release_closed_returns_with_more_sequences_than_it_has_locks`, in `crates/ledgerline/tests/cluster/replication/import_return.rs`.
