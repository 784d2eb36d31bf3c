# Z12: groups whose `max` grows after their first row never spill

Found by a model testing the planner and values.

## How it showed
**Promise:** docs/sql-limits.md, groups spill, but for "the state of `array_agg`, `string_agg` and their kin". **Needs:** plain use, with the default memory settings.
**Shows:** `max(note)` over 300,000 groups gets `53200` if each group's first note is null and its second has 1,600 bytes (3 of 3). PostgreSQL answers. **Control:** the same rows in the other order.

## Cause
`Groups::accumulate` in crates/sql/src/exec/aggregate.rs admits a group at its first size and must then keep it, up to 384 MB for all together. `min` has the same code.

## Fix
Once the hashed groups may grow no more, their later rows go to the sorter too, and the stream from it takes over each group's accumulators. No state is written out or
merged, so this serves `array_agg` and `string_agg` as well.

## Test
`small_budget::groups_that_grow_after_their_first_row_spill`.
