# W11001: a pipelined call's `now()` was before a time that its connection had stored

Found in 0.3.0 by a model that tested grouped calls.

## How it showed
One call placed a hold with `clock_timestamp()`, and the next captured it if `valid_from <= now()`. The capture found no row.

## Cause
All of a group's calls were given their times as they were added, before any had run.

## Fix
A connection's first call in a pass keeps its time of arrival. Each later one reads the clock as it starts, in every real pass (`group/clock.rs`). Statements that have only immutable expressions skip that.
A parameter such as `'now'` is read before the time is known, so its call leaves.

Our first plan moved a time only after a call that read the clock. That misses a call which merely sees another connection's later time.

It has a cost. A pipelined call that stores `now()` in a busy row gives another value in each run, so forecasts of that row fail, and such groups run in the turn.

## Test
The lines `-- clock:` of `whatever_a_group_lets_in_is_equal_in_every_place_and_under_any_settings`, in `crates/sql/src/group/tests/crossings.rs`, and `crates/sql/src/group/tests/times.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
