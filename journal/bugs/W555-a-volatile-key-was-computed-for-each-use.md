# W555: a volatile key of a window or a sort was computed for each use

## How it showed
With `WINDOW w AS (ORDER BY random())`, two functions over `w` saw the rows in two orders. `SELECT random(), rank() OVER (ORDER BY random())` showed another value than it had ranked,
and so did `SELECT random() … ORDER BY 1 FOR UPDATE`. An uncorrelated volatile subquery that was an output, and was written again in `ORDER BY`, `DISTINCT ON` or `GROUP BY`, ran twice.

## Cause
Each window call had its own copy of its keys, and volatile copies were never merged. Two copies of such a subquery were not equal. A query that locks rows computes its outputs after the sort.

## Fix
Volatile keys that are written alike have one column in all windows, which the outputs and the windows' arguments read, as in PostgreSQL. That was undone for keys with a string or a subquery (W558).
A locked query keeps the sorted value if it is just `random()` (W557). W556 was the rest. W556 and W558 have been mended since.

## Cost
None.

## Test
`a_volatile_key_of_a_window_or_a_sort_is_computed_once` in `crates/server/tests/server/grouping_keys.rs`.
