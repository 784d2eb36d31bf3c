# W6800: a stored rollup with COLLATE stops working

Found by a model testing the mends of grouping, enums and routines' catalogs.

## How it showed
A view and a bound body of 0.2.0 group by `ROLLUP (lower(name) COLLATE "C")` and read `lower(name)`. After the upgrade both get `42803`. So does `GROUPING(a)` of the key `a COLLATE "C"`, and `SELECT DISTINCT a … ORDER BY a COLLATE "C"` over sets gets `42P10`. PostgreSQL refuses all these, but 0.2.0 stored and ran them. `verify` names the views, and no routine.

## Cause
Since the fix of W5103, `collate` in `planner/src/bind/expr.rs` keeps the clause in stored SQL too. That entry admits one of these forms, and the changelog none. Stored SQL that fails so could be bound again without the clause.

## Fix
None yet. Replace the view or routine, with the same `COLLATE` in both places.

## Test
`checks/known-bugs/W6800-a-stored-rollup-with-collate-stops-working.py`, which is expected to fail.
