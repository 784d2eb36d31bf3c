# W670: a trigger's `SET CONSTRAINTS` changed when the other due triggers ran

## How it showed
Generated routines and triggers were compared with PostgreSQL 15. A deferred trigger ran `SET CONSTRAINTS ALL IMMEDIATE` and then posted its row.
For the rows 1, 2 and 3, Ledgerline posted 3, 2 and 1, each a level deeper in `pg_trigger_depth()`. So a running balance, or a guard on that depth, stored other values.

The reverse held too. After a trigger's `SET CONSTRAINTS ALL DEFERRED`, the other triggers and key checks of its own statement, or of the `SET CONSTRAINTS … IMMEDIATE`
that had fired it, waited for the commit.

## Cause
Whether a check was due was decided when its turn came. PostgreSQL decides that for the whole batch before it fires the first.

## Fix
`table/deferred.rs` marks a batch as due before it runs any of it. A nested `SET CONSTRAINTS` passes those over, and a rollback to a savepoint makes them pending again.
Until one has run, its table still counts as in use. In `table/after.rs`, a round's deferred steps already came first, and now nothing after them can be deferred.

## Cost
One more pass over the list of deferred checks, and one more look at a constraint for each deferred step and each round. That was not measured.

## Test
`crates/server/tests/scripts/deferred_batches.sql` fails without the fix. Its expected output is PostgreSQL's.
