# W13600: a grouped write whose query had `FOR UPDATE` stored other rows

Found by a model that tested the fixes of grouped calls. It is in 0.3.0.

## How it showed
An upsert took its rows from its own table, `FOR UPDATE`, and one of them was an earlier row's target. By itself it wrote two rows, and in a group three.

## Cause
A lock reads the newest row, and skips one that its own statement has changed. So it can tell when it is run, as a volatile function can. The fix of [W11000](W11000-a-grouped-insert-computed-its-rows-ahead.md) thought only of functions and the clock.

## Fix
No lock is allowed in a query that is run ahead of writes, whichever table it is on.

## Test
One of the lines `-- beside:` of `crates/sql/src/group/tests/crossings.sql`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
