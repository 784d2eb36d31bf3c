# W13602: a repaired update copied a time that was later than the next call's `now()`

Found by a model that tested the fixes of grouped calls. It is in 0.3.0.

## How it showed
Others kept storing `clock_timestamp()` in a row. One connection copied that time to another column, and in its next transaction found `now()` to be before the copy.

## Cause
An update that shows nothing is made again by itself if its row has changed. It then meets a newer row than the connection's later calls knew of, and those keep their times.

## Fix
An update is made again only if each assignment reads nothing of the row but its own column, and that is a number. Any other makes all the calls run again, with new times.
We did not forbid repairs before any call that can see its time. The main job's payments are pipelined, store `now()`, and are repaired all the time.

## Test
`a_call_begins_after_a_time_that_the_last_has_copied_from_a_busy_row`, in `crates/sql/src/group/tests/times.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
