# W382: records whose fields differ in type were taken to be unequal

## How it showed
If `f()` returns `record` and gives `(1.0, 2)`, then `f() = ROW(1, 2)` was false. `DISTINCT` over `ROW(1)` and `ROW(1.0)` kept both. PostgreSQL fails with `42804`.

## Cause
The binder refuses such a comparison only if it knows both records' fields. Otherwise values are compared by an order that is total, and cannot fail.

## Fix
A comparison operator, also under `ANY` of an array, and `IS DISTINCT FROM` now fail with `42804` if fields of unlike types would decide the answer.

That holds for records inside rows and arrays too, and for records with unlike numbers of fields. A join tests them with that operator, and no longer by their keys.

Sorts, groups, `IN (subquery)`, `GREATEST`, `LEAST` and the functions that search arrays compare with no way to report an error. They now refuse, with `0A000`,
any record whose fields the binder does not know.

## Cost
Two records or arrays are walked twice when they are compared, and a join on such records tries every pair. The refusal also meets queries and views
whose records are in fact alike. A cast to a named row type lets them run.

## Test
The last part of `crates/server/tests/scripts/two_types.sql`, and `crates/server/tests/server/unlike_types.rs`.
