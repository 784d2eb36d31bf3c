# W1106: a partitioned table takes fillfactor, and PostgreSQL then refuses its dump

Found by a model testing isolation and locks.

## How it showed
**Promise:** P126, P163. **Needs:** an operator's step.
**Shows:** `ALTER TABLE parent SET (fillfactor = 50)` succeeds, where PostgreSQL gives `22023`. The dump restores into Ledgerline, but not into PostgreSQL. **Control:** the option is set on the partition.

## Cause
the check of storage parameters in `crates/sql/src/ddl/table.rs` (line 88) does not ask whether the table is partitioned.

## Fix
None yet.

## Test
`checks/known-bugs/W1106-dump-of-a-partitioned-table-with-fillfactor-is-refused-by-postgresql.py`, which is expected to fail.
