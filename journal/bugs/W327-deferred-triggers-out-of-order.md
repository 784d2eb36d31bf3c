# W327: deferred triggers and checks ran in another order than PostgreSQL's

## How it showed
A table had an `AFTER` trigger that added a fee for each entry, and a deferred trigger that numbered the entries. Inserting entries 1 and 2
numbered them 101, 1, 102, 2, where PostgreSQL gives 1, 2, 101, 102. A deferred foreign key could likewise be checked after a deferred
trigger had satisfied it, so that a transaction committed which PostgreSQL refuses. Generated triggers and statements showed it.

## Cause
A statement's queue was taken in order, and a deferred step was put off only when its turn came. By then the earlier steps' triggers had
put off their own. PostgreSQL first moves all that is deferred to the transaction's list, and only then fires the rest.

## Fix
Each round of the queue begins with its deferred steps (`sql/src/table/after.rs`). Steps that a foreign key's action adds make the next round.

## Cost
One more pass over the queue, and a sort if it has steps of both kinds.

## Test
`crates/server/tests/scripts/deferred_order.sql`.
