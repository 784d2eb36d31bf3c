# W11005: a pipelined call's `now()` ran ahead of the clock

Found in 0.3.0 by a model that tested grouped calls.

## How it showed
With very short calls, `now() > clock_timestamp()` was true in about a third of them, and `now()` sometimes fell from one transaction to the next.

## Cause
To keep a connection's times apart, each was at least a microsecond after the last. Calls are added faster than that.

## Fix
No time is made up now. `Clock::next` reads the clock until it shows another microsecond. So one lane runs at most a million pipelined calls a second that can see their time.

## Test
`times_rise_and_are_never_ahead_of_the_clock`, in `crates/sql/src/group/tests/times.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
