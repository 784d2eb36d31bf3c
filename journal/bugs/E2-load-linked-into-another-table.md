# E2: a load was linked into another table

## How it showed

A transaction inserted a row into a queue. Others emptied that leaf, and its page became the root of a table that the
transaction then created and filled with 2,100 rows. The commit was confirmed. The new table had one row, and reads of
the queue failed with XX001.

## Cause

`Graft::find` took rows for one run if they had been found absent at the same slot of the same page. A page can be freed
and used again while a transaction is open, so a run could begin in one tree and end in the next. The applier linked its
leaves into the first.

## Fix

The tree is now part of what the rows of a run must share. The applier asserts that both ends of a graft are in one tree
before it plans anything.

## Test

`a_load_stays_in_its_tree_when_its_root_was_a_leaf_that_the_transaction_wrote_to`, in
`crates/engine/tests/engine/trees.rs`.
