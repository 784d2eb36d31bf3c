# Random keys slow down as the ledger outgrows its cache

## How it showed
A model that was measuring the system found it. In [the whole bad day](../the-whole-bad-day.md#why-the-writer-fell-behind), a ledger with random keys grew by 44% under a cache that began as a sixty-fourth of it.
The applier's share of the time rose from a quarter to nine tenths, and the rate fell from 30,000 payments a second to 15,500. No answer was wrong.

## Cause
Each cached parent of leaves took a whole page, though a third of that was free space. Once they no longer fitted, the cache packed some, and random keys use all parents alike.
So a payment swapped three or four of them, at 49 µs each. Twenty of those were the clock's: every inner page had fresh credit, so the hand went round and round and freed nothing.

## Fix
An inner page is held without its free space, and is searched and changed in that form. If they still do not fit, they age faster instead of the clock turning faster, and a missing one costs one read.
Shorter cells in the parents came at the same time. Together they let a cache of a 274th of the ledger run as fast as a large one. [The design, and the measurements](../compact-parents.md).

A cache can still be too small, and then each missing parent costs a read: [sizing](../../docs/operate/sizing.md#database-nodes) has the rule. At a 780th of the ledger the rate still collapsed. These runs were on one machine.

## Tests
In `crates/engine/tests/engine/compact.rs`. Each was seen to fail with its part of the fix taken out.
- `parents_that_fit_without_their_free_space_are_neither_packed_nor_dropped`
- `parents_that_do_not_fit_cost_one_read_each_and_do_not_spin_the_clock`
- `a_full_replica_takes_over_with_the_parents_that_were_made_while_it_followed`
