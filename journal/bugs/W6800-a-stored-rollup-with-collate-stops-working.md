# W6800: a stored rollup with COLLATE stops working

Found by a model testing the mends of grouping, enums and routines' catalogs.

## How it showed
A view and a bound body of 0.2.0 group by `ROLLUP (lower(name) COLLATE "C")` and read `lower(name)`. After the upgrade both get `42803`. So does `GROUPING(a)` of the key `a COLLATE "C"`, and `SELECT DISTINCT a … ORDER BY a COLLATE "C"` over sets gets `42P10`. PostgreSQL refuses all these, but 0.2.0 stored and ran them. `verify` names the views, and no routine.

## Cause
The fix of W5103 had `collate` in `planner/src/bind/expr.rs` keep the clause, in stored SQL too.

## Fix
A query with grouping sets whose clauses match only without their `COLLATE`s is bound again without those, and so means what it meant in 0.2.0.
That holds for any SQL, so that a dump of such a view restores too.

## Test
`stored_grouping_sets_may_match_a_key_without_its_collate` in `crates/server/tests/server/earlier_builds.rs`.
