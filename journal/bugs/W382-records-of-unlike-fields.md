# W382: records whose fields differ in type were taken to be unequal (partly mended)

## How it showed
If `f()` returns `record` and gives `(1.0, 2)`, then `f() = ROW(1, 2)` was false. `DISTINCT` over `ROW(1)` and `ROW(1.0)` keeps both. PostgreSQL fails with `42804`.

## Cause
The binder refuses such a comparison only if it knows both records' fields. Otherwise values are compared by an order that is total, and cannot fail.

## Fix
A comparison operator, also under `ANY` of an array, and `IS DISTINCT FROM` now fail with `42804` if fields of unlike types would decide the answer.

Sorts, groups, joins, `IN (subquery)` and such records nested in a row constructor are as they were. They compare values or key bytes with no way to report an
error. Refusing every `record` whose fields are unknown there would also refuse queries that are right.

## Cost
Two records are walked twice when they are compared.

## Test
The last part of `crates/server/tests/scripts/two_types.sql`. `checks/known-bugs/W382-records-of-unlike-fields.py` shows what is left, and is expected to fail.
