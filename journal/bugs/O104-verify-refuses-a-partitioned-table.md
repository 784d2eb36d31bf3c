# O104: `verify --table` says that a partitioned table "is not a table"

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/cli.md`: `verify [--table NAME]`. **Needs:** plain use.
**Shows:** it exits with 1, as it does for damage, and checks nothing (3 of 3). A whole run does check the partitions. **Control:** a plain table.

## Cause
`list_tables` in `crates/ledgerline/src/commands/verify.rs` knows the kinds `r`, `m` and `v`, and not `p`.

## Fix
None yet.

## Test
`checks/known-bugs/O104-verify-refuses-a-partitioned-table.py`, which is expected to fail.
