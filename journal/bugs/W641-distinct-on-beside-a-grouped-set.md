# W641: `DISTINCT ON` kept several rows for a key beside a grouped set

## How it showed
The comparison for W640 found it. `SELECT DISTINCT ON (id) id, generate_series(1, 1), generate_series(5, 6) FROM t GROUP BY 1, 2 ORDER BY 1` gave two rows for each `id`. PostgreSQL 15 gives one.

## Cause
Sets are expanded after the sort and `DISTINCT ON`, unless a key has one. PostgreSQL counts the keys of `GROUP BY` for that too. Here they had been replaced by columns before the question was asked.

## Fix
The keys of `GROUP BY` are asked before they are replaced.

## Cost
Such a query sorts the expanded rows, as PostgreSQL does.

## Test
`crates/server/tests/scripts/grouped_sets.sql` fails on the old code, and its expected output is PostgreSQL's.
