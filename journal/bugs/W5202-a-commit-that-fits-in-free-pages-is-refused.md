# W5202: a commit that fits in free pages is refused

Found by a model testing the mends of emptied stores, growth and SQL.

## How it showed
With the store down and groups of 2 MB, a load of 28 MB got 53000 just after a `TRUNCATE` of 30 MB. It succeeded before large commits waited for their groups (U59).

## Cause
The wait for groups compared a commit's bytes with the pages above the highest that the epoch had written. That left out free pages, and after a failover it counted used ones as free.

## Fix
The engine counts the free pages below the end of the groups, from the bitmaps (`engine/src/tree/vacancy.rs`). The applier takes the lowest free page, so any of them will do.
A region is counted once in a term, when the applier first reads its bitmap or a commit needs its pages, and the applier keeps the count from then on.

A long value needs consecutive pages, which a count cannot promise. So the applier reserves those only within the groups, and the transaction waits for more groups if it got too few.

## Cost
A large commit may read some bitmaps that the term has not read yet. Once the headroom is gone and the store is away, inserts are still refused whatever is free, as the runbook says.

## Test
In `crates/sim/tests/scenarios/growth.rs`: `a_load_takes_free_pages_while_the_store_is_down_whichever_writer_freed_them`, `a_new_writer_knows_that_its_groups_are_nearly_full` and
`a_long_value_that_fits_no_gap_between_the_used_pages_waits_for_groups_by_itself`.
