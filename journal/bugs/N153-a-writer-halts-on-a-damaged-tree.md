# N153: A writer halts on a damaged tree

Found by a model reading the project's records.

## How it showed
A writer halts on a damaged tree to which it cannot apply a commit, and its successor can do the same. Recorded: `journal/fuzzing.md`, "Not mended"; W261.

## Cause
The applier halts at any error, as its work is already ordered. Every new writer takes up unfinished drops, so one damaged tree that had been dropped halted them all, with no client.

## Fix
In part. A dropped tree that names a page twice, or one that is free, keeps that share of its pages. A page that has cells and was never written is refused when it is read.

A region whose bitmap cannot be read counts as full for good: nothing is taken from it, given back to it or erased in it, and the writer logs an error.

**Still open:** other damage that only the applier meets, as in the bitmaps' header, in a bitmap that reads well and is wrong, or in a leaf that is written blind. Later commits may have read the ordered one, so it cannot be left out.

## Test
In `crates/engine/tests/engine/damage.rs`: `a_commit_to_a_damaged_tree_halts_neither_the_writer_nor_its_successor` and `a_dropped_tree_whose_pages_are_already_free_halts_no_writer`, and `a_damaged_map_of_free_pages_halts_no_writer`.
`a_damaged_header_of_the_maps_halts_no_writer` is expected to fail.
