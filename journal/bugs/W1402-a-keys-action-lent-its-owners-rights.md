# W1402: a foreign key's action ran a tenant's code as another table's owner

Found by a model reviewing the mends of partitions.

## How it showed
A tenant deleted a parent row, and the trigger on its own partition ran as the superuser who owned the key's table.
So did a tenant's inherited trigger, in a superuser's partition with a key of its own. PostgreSQL 15 does both.

## Cause
The action took one role for the whole tree.

## Fix
Each leaf's rules are compiled with a role: the weakest among the key's owner and those who added code to that leaf.
The action takes it for each row, also where a row moves. One role for the whole action was dropped, since one tenant's
trigger would weaken every partition. In a partition with a tenant's code, inherited triggers get only the tenant's rights.

Code that is left with the rights of `PUBLIC` cannot create objects, since they would have no owner.

## Test
`crates/sql/tests/schedules/ledgerline_only/authors_of_rules.txt`.
