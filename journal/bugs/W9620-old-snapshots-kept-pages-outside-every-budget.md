# W9620: old snapshots kept pages outside every budget

Found while looking for [the memory of an overloaded writer](../testing/saved-filters-and-cold-reads.md#the-overloaded-writers-memory).

## How it showed
500 `REPEATABLE READ` transactions each took a snapshot of another batch. A table of 240 leaves was then updated, and each of them read a row of every leaf.
A writer with `cache_mb` and `client_memory_mb` of 64 each grew from 282 MB to 1,278 MB, and `ledgerline_client_memory_bytes` stayed at 0.
Groups that wait for storage do the same, since each has a snapshot of its own.

## Cause
A base keeps up to 256 old versions of pages, or 2 MB, for the snapshots that share it. Nothing bounded the sum, and a base belongs to no one client, so none was charged.

## Fix
The cache counts them. Once they take 128 MB, a base that has 16 pages must drop some to keep another (`engine/src/cache/base.rs`). A page that it has dropped is undone or read again.
The same 500 transactions now add 179 MB.

## Test
`many_old_snapshots_keep_a_bounded_number_of_old_pages_between_them`.
