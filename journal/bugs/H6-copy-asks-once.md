# H6: a COPY asked only once whether it had outgrown its table

## How it showed

With a budget of 64 MB, 500,000 rows loaded into an empty table, and failed with 53200 into one of 40,000. With the default
budget, a load of over 1 GB failed if its table had over 256 MB.

## Cause

A load tried to move its table once, when it had buffered 256 MB, and compared the table with that. It also gave up for
good if another writer held the table at that moment.

## Fix

It tries again each time its buffer has grown by a quarter. The last try comes at 960 MB, or half the budget, when the load is
about to fail, and moves a table of any size: a load cannot know whether it will turn out the larger. The rewrite buffers beside
the load's rows, so near the bound on a transaction its trees spill at a share of the room that is left. Such a spill no longer
copies the load's buffer.

## Cost

A load that comes near the size of its table, or reaches the last try, keeps that table's other writers waiting for a rewrite,
even if it would have fitted. A load of over 1 GB into a very large table used to fail soon, and now takes that long, and
needs disk for a second copy of the table.

## Test

`a_copy_moves_its_table_once_it_has_outgrown_it` and `a_copy_that_can_buffer_no_more_moves_a_table_of_any_size`, in `crates/server/tests/server/memory.rs`, and
`trees_spill_before_they_fill_what_other_writes_have_left_of_the_bound`, in `crates/engine/src/transaction/trees.rs`.
