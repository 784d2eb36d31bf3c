# W1401: a parent's plain default took the rights of a partition's owner

Found by a model reviewing the mends of partitions.

## How it showed
A partition's owner got `42501` from building its own index, under another's parent with `DEFAULT 0`. No release had this.

## Cause
Any default, check or index expression made an ancestor's owner an author of the partition's rules.

## Fix
Only a rule that the work runs, and that calls a function which could use a role's rights, makes an author.
That takes the binder, so `role_for_rules` is now in the planner.

## Test
`crates/sql/tests/schedules/ledgerline_only/authors_of_rules.txt`.
