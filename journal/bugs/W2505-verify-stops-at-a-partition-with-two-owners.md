# W2505: `verify` stops at a partition with two owners

Found by a model testing backups and upgrades.

## How it showed
A superuser's `verify` ended with `42501`, and checked no later table or database. So it never named a broken index, which 0.2.0 names.

## Cause
`role_for_rules` (`planner/src/rule_owners.rs`) now gives `PUBLIC`. The command ends at the first table that it cannot check.

## Fix
The rules still run as `PUBLIC`, but for `verify` they may call what each of their authors may. Taking the partition's owner was dropped, since
that lends its rights to the parent's. A table that still cannot be checked is named, the command goes on, and it exits with 1.
`REINDEX` and rewrites keep to the functions that `PUBLIC` may call, as docs/security.md says.

## Test
`a_partition_with_two_owners_is_checked_and_one_that_cannot_be_hides_no_other_table`.
