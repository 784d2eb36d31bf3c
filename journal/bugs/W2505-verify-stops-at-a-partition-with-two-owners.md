# W2505: `verify` stops at a partition with two owners

Found by a model testing backups and upgrades.

## How it showed
A superuser's `verify` ended with `42501`, and checked no later table or database. So it never named a broken index, which 0.2.0 names.

## Cause
`role_for_rules` (`planner/src/rule_owners.rs`) now gives `PUBLIC`. The command ends at the first table that it cannot check.

## Fix
None yet.

## Test
`checks/known-bugs/W2505-verify-stops-at-a-partition-with-two-owners.py`, which is expected to fail.
