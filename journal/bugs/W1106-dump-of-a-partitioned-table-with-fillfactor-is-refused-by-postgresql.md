# W1106: a partitioned table takes fillfactor, and PostgreSQL then refuses its dump

Found by a model testing isolation and locks.

## How it showed
**Promise:** P126, P163. **Needs:** an operator's step.
**Shows:** `ALTER TABLE parent SET (fillfactor = 50)` succeeds, where PostgreSQL gives `22023`. The dump restores into Ledgerline, but not into PostgreSQL. **Control:** the option is set on the partition.

## Cause
the check of storage parameters in `crates/sql/src/ddl/table/mod.rs` (line 88) does not ask whether the table is partitioned.

## Fix
`ALTER TABLE` refuses it, and the catalog shows no option of a partitioned table, so those already stored leave the dump. `CREATE TABLE` still accepts one, without effect, since the dumps of 0.2.0 have them.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
