# U6: the objects of open transactions were outside the budget

## How it showed
Sessions that made objects and did not commit them could together take any amount of memory.

## Cause
[The bound on the catalog](X1-catalog-object-over-4-gib.md) counts what is committed and what one transaction adds, and
nothing added up the transactions.

## Fix
A transaction is charged for what it has added to the catalog, until it ends.

## Test
`memory::the_objects_that_a_transaction_has_not_committed_are_charged`.
