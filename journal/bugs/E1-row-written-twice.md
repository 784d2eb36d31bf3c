# E1, E1b: a row that was written twice beside a large value was stored wrongly

## How it showed

A transaction stored a value of 2 MB or more and wrote one key twice, with at most 16 writes in all. Its commit was
confirmed, and the row was then wrong: adding 5 and 7 to 1000 left 1005, an insert and an update left two rows with one
key, and an update and a delete overwrote the next row. Two updates that each shortened the row gave a record that did
not fit its page. If that leaf was not cached, the record became durable, and no copy could build the page again (E1b).

## Cause

`Writes::sort` dropped superseded writes by their `older` links. Those belong to the index of a transaction's writes,
which exists only beyond 16 of them. The applier removes repeats again, but a commit of 2 MB is staged, and the stager
planned each repeat against the old leaf.

## Fix

`Writes::sort` keeps the last write of each key by comparing keys, and no longer looks at the index. [Checks before
logging](checks-before-logging.md) describes what now keeps any such record out of the log.

## Test

`the_last_write_of_a_key_counts_in_a_commit_with_few_writes_and_a_large_value`, in
`crates/engine/tests/engine/large.rs`, tries every pair of a delete and three sizes of value, on an old key and a new
one.
