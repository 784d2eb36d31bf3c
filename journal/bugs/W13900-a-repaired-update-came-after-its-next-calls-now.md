# A repaired update came after the `now()` of its connection's next call

Found by a model that tried to break the fix of [W13602](W13602-a-repaired-update-copied-a-later-time.md). It is in 0.3.0.

## How it showed
Others kept storing `clock_timestamp()` in a row, and clearing a mark there. One connection pipelined a call that set the mark, and one that stored `now()`. In 4 to 8% of the rows that had the mark, that time was before the others'.

## Cause
An update that shows nothing is made again by itself if its row has changed, which moves it behind the rival's commit. The connection's later calls keep their times. The first fix only kept such an update from copying the rival's time.

## Fix
Once a pass has given a time to a call that follows another, no update is made again on a row that holds a timestamp so late. All the calls then run again. Rows with only numbers, as the ledger's accounts are, are repaired as before.

## What is left, and allowed
A rival that stored its time elsewhere can still come before two calls of one connection in a change stream, with a later time than the second's `now()`. Only a reading of the clock for each commit could close that, which would end the grouping of pipelined calls that store `now()`.
That time is never before the call's message was received, which is how PostgreSQL's manual defines it. [The manual](../../docs/develop/grouped-calls.md) says so.

## Test
`a_call_begins_after_any_time_in_a_row_that_the_last_has_updated`, in `crates/sql/src/group/tests/times.rs`.
