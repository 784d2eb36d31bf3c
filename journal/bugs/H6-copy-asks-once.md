# H6: a COPY asked only once whether it had outgrown its table

## How it showed

With a budget of 64 MB, 500,000 rows loaded into an empty table, and failed with 53200 into one of 40,000. With the default
budget, a load of over 1 GB failed if its table had over 256 MB.

## Cause

A load tried to move its table once, when it had buffered 256 MB, and compared the table with that. It also gave up for
good if another writer held the table at that moment.

## Fix

It tries again each time its buffer has grown by a quarter, up to three times the first size. The table's size
is a guess that may be twice too large, so the last try accepts twice what is buffered. The rewrite buffers beside
the load's rows, so near the bound on a transaction its trees now spill at a share of the room that is left.

This mends the bug for tables of up to 768 MB. A load still cannot outgrow a larger table, since it cannot buffer that
much. Moving such a table regardless would hold its writers up for as long as a rewrite of any size takes, for the sake of
a load that might have ended with its next row.

## Cost

A load that comes near the size of a table of 256 MB to 1.5 GB now keeps that table's other writers waiting, even if it would have fitted.
A late move is slow, as each of its spills copies the load's buffer. Moving 700 MB with four indexes, beside 768 MB of
buffered rows, took two minutes on a busy machine.

## Test

`a_copy_moves_its_table_once_it_has_outgrown_it`, in `crates/server/tests/server/memory.rs`, and
`trees_spill_before_they_fill_what_other_writes_have_left_of_the_bound`, in `crates/engine/src/transaction/trees.rs`.
