# O104: `verify --table` says that a partitioned table "is not a table"

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/cli.md`: `verify [--table NAME]`. **Needs:** plain use.
**Shows:** it exits with 1, as it does for damage, and checks nothing (3 of 3). A whole run does check the partitions. **Control:** a plain table.

## Cause
`list_tables` in `crates/ledgerline/src/commands/verify.rs` knows the kinds `r`, `m` and `v`, and not `p`.

## Fix
A named table is checked with its partitions. A whole run now checks a partitioned table's own definitions too.

## Test
`a_partition_with_two_owners_is_checked_and_one_that_cannot_be_hides_no_other_table` in `crates/ledgerline/tests/cluster/verify.rs`.
