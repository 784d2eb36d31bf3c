# E3: about a thousand chosen keys destroyed a table

## How it showed

Keys of about 2,650 bytes closed in on one point from both sides. The tree gained a level every four rows, and 600 rows
took 176 MB. After 1,028 confirmed rows, `count(*)` was 3.

## Cause

A split could leave an inner page with one child and its neighbour full, or make three pages of one. Each split then
caused another in the parent, up to the root. A level is one byte, and nothing checked it. When it wrapped, the root was
formatted as a leaf that held pointers.

## Fix

Every inner page that comes out of a split now has at least two children. That is always possible, as any three cells
fit a page. Count the children that a level's pages have beyond two each: a new child adds at most one to that sum, and
each new page takes two from it. So a level gains at most half as many pages as the one below, whatever the keys and the
deletions, and the depth stays within the logarithm of the number of writes.

`grow` also refuses to pass level 254, and the writer then stops before it logs anything. Only a tree that the old code
had already made that deep could get there. `REINDEX TABLE` rebuilds one.

## Test

`long_keys_in_any_order_take_pages_in_proportion_to_their_number`, in `crates/engine/tests/engine/trees.rs`.
