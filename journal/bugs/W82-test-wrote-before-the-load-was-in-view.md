# W82: a test of large commits failed now and then on a busy machine

## How it showed
`the_applier_reads_no_leaf_for_a_commit_that_is_far_larger_than_the_cache` failed once with a load of over 200. Stopping the process at
random moments made it fail in 5 of 550 runs, with 57 to 155 reads where it allows 10.

## Cause
The test loads a tree, waits until that is durable, and then writes between the loaded rows. The applier appends a batch before it
publishes the view that has the batch's pages, so the wait can end first. The rows that were written in between were looked up in the
still empty tree and knew no leaf, so their leaves were left to the applier. A trace showed just that: the first 104 leaves were read
neither by the writes nor by staging. The answers were right, and such leaves are charged to the client.

## Fix
The test's load is followed by one more commit, whose round begins only after the load's has ended. Its bounds are unchanged.

## Cost
None.

## Test
That test, in `crates/engine/tests/engine/large.rs`.
