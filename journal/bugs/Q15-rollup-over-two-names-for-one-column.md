# Q15: a `ROLLUP` over two names for one column repeated its detail rows

## How it showed

With a view that gives one column the names `level1` and `level2`, `ROLLUP (level1, level2)` gave each detail
row twice and no subtotal.

## Cause

Both outputs of the view had the id of the one column, so the grouping took them for one key.

## Fix

A view or a subquery in `FROM` gives each further name for a column a copy with an id of its own.

## Test

In `crates/server/tests/schedules/planning.txt`, which PostgreSQL plays too: "a grouping set has one of two
names for a column".
