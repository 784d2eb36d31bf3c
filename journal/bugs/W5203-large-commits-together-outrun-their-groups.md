# W5203: large commits together outrun their groups

Found by a model testing the mends of emptied stores, growth and SQL.

## How it showed
With the store down and groups of 2 MB, four commits of 9 MB arrived together. They waited for the store, and so did a `DELETE` of one row.
One after another, two succeed and two get 53000. It is a part of U59 that remains.

## Cause
The wait for groups reserved nothing, so each commit counted the same unused pages.

## Fix
Work that takes pages has them promised before it is ordered (`engine/src/commit/growth.rs`). That goes for a large commit as a whole, for each step of pages that is logged ahead, and for what is left to the applier.
A promise ends when its work has been applied, or its transaction gives up.

## Cost
One more short lock for each such step.

## Test
`commits_of_any_shape_that_together_outrun_the_groups_hold_no_other_up`, in `crates/sim/tests/scenarios/growth.rs`.
