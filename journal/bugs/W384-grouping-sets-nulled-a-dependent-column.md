# W384: grouping sets made a column null along with its cast

## How it showed
With `id` as the primary key, `SELECT n FROM t GROUP BY id, ROLLUP (n::bigint)` gave a null in the rows of the shorter set. PostgreSQL gives `n`. So it was with a `varchar` and its cast to `text`.

## Cause
As in W376, such a cast leaves only its type behind. An expression stood for a key of another type whenever there was none of its own.

## Fix
A plain column that depends on a grouped primary key does not stand for a key of another type that some set lacks. W460 has since replaced this rule.

## Cost
None.

## Test
The queries with `GROUP BY id, ROLLUP` in the second part of `crates/server/tests/scripts/two_types.sql`, whose answers were recorded from PostgreSQL.
