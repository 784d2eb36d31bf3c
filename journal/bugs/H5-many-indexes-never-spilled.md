# H5: a table with ten indexes could not be loaded or rebuilt beyond 1 GB

## How it showed

`REINDEX TABLE`, a rewrite and a load into a new table all failed with 54000 or 53200 if the table had more than eight
indexes of about one size.

## Cause

A spill copies the other trees' buffered writes, so a tree spilled only when it held an eighth of them all. Of ten equal
trees none ever did.

## Fix

The share that a tree needs now falls as more trees are waiting to spill. The largest qualifies whenever those hold half
of the buffer between them. This also covers a transaction that fills many tables by turns.

## Cost

With more than four trees waiting, a spill may copy up to twice as many times its own size as there are such trees.

## Test

`a_load_into_many_trees_of_one_size_keeps_spilling`, in `crates/engine/tests/engine/spills.rs`.
