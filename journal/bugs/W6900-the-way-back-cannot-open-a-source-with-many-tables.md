# W6900: the way back cannot open a source with many tables

Found by a model mending imports.

## How it showed
A source on PostgreSQL 15's defaults had 3,000 tables and partitions with `serial` keys. After `--finish --way-back`, the printed statement failed with `53200`, and the source stayed closed. It is as old as the fix of N131.

## Cause
The statement is one transaction. It locks each table that draws from a sequence, with its indexes and its sequence, and then each trigger of `ledgerline_way_back`.

## Fix
None, and nothing was built. Reading each table in a subtransaction that is rolled back would free only some of the locks. The rest needs several transactions, which one printed statement cannot hold.
Raise the source's `max_locks_per_transaction`, and run the statement again.

## Test
`checks/known-bugs/W6900-the-way-back-cannot-open-a-source-with-many-tables.py`, which is expected to fail.
