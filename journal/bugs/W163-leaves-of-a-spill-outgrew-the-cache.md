# W163: the leaves of a spill outgrew the cache

## How it showed
A load into a new tree spilled 800 rows that went to 400 leaves. The writer's cache grew to more than eight times its bound, and nobody was charged for that.

## Cause
A spill was one commit, whose size was bounded in bytes of rows. With keys in random order each row goes to another leaf, and the applier holds every leaf
of a round, with the pages that it splits off.

## Fix
Nobody else can see the tree, so its rows need not go in one commit. A spill whose leaves would take more than an eighth of the cache is divided
into ranges of keys that do not, and as before at most two are in flight. The parts are copies. The rows leave the transaction's buffer only after
the last, so a spill that is refused or cancelled halfway loses nothing: what is buffered hides what has spilled, and is written again.

## Cost
On a small cache a load of scattered keys waits for storage more often. A spill with more rows than an eighth of the cache has pages first waits for
the one before it to be applied, and looks its leaves up.

## Test
`the_leaves_of_a_spill_stay_within_the_cache_or_are_charged` in `crates/engine/tests/engine/large.rs`, and
`a_spill_that_is_refused_after_some_of_its_parts_loses_no_row` in `spills.rs` beside it.
