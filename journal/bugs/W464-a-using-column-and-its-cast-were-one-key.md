# W464: grouping sets took a `USING` column and its spelled-out cast for one key

## How it showed
With an `integer` `t.n` left-joined to a `bigint` by `USING (n)`, `GROUP BY CUBE (t.n::bigint, n)` showed `n` in the set that lacks it, and `GROUPING(n)` was 0 there.
PostgreSQL has two keys, and is right. Earlier builds had the same fault.

## Cause
The merged column is bound as that very cast, and keys that are bound alike are one.

## Fix
A query with grouping sets that has both among its keys is refused with `0A000`. The two are told apart by whether the cast's operand has a place in the statement.

## Cost
That form fails, also in an earlier build's view, and also where its select list would not have shown the difference.

## Test
`a_using_column_and_its_cast_are_not_taken_for_one_key` in `crates/server/tests/server/grouping_keys.rs`.
