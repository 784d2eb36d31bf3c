# W5103: grouping sets merge keys that differ by `COLLATE`

Found by a model testing the mends of failover and dumps.

## How it showed
`GROUP BY GROUPING SETS ((a COLLATE "C"), (a))` gave both columns a value in both sets. PostgreSQL gives a null for the one that a set leaves out. No recent mend brought it.

## Cause
The binder drops `COLLATE`, in `planner/src/bind/expr.rs`, so the two keys are equal.

## Fix
In the clauses that read grouping sets, `COLLATE` is kept as a cast that changes no value, as other such casts are there. It is equal only to one for the same collation.
A query whose clauses match only without it is still accepted (W6800).

Of 3,465 generated queries that PostgreSQL 15 accepts, 910 differed before and 190 do now. For 83 of those the answer is PostgreSQL 18's. In the 24 others that were read, an output could be computed from either of two keys.
Ledgerline takes the key as it is written. PostgreSQL first moves casts beneath a `COLLATE`, and drops one that changes nothing, and so may take the other.

## Test
The end of `crates/sql/tests/scripts/grouped_sets.sql`.
