# W13603: other clients' grouped calls used up a short call's timeout

Found by a model that tested the fixes of grouped calls. It is in 0.3.0.

## How it showed
Some clients pipelined calls of 20 ms. Others, with calls of 15 ms on their own rows and a `statement_timeout` of 500 ms, got `57014` once or twice in a hundred.

## Cause
A call that left its group was charged all the time since it was sent: the lane's queue, and every pass of its group. An answered call's wait for storage was cut short in the same way.

## Fix
Only the time for which a call was parked for its own rows is charged. The rest is treated as an ordinary request's wait in the input. Charging all but 250 ms was the other idea, and would still have failed any call that needs more than that.
The cost is that a call which is itself slow has its timeout start after the pass that it used up.

## Test
`the_wait_for_other_groups_does_not_count_against_a_timeout`, in `crates/server/tests/server/grouped_calls.rs`. It was not run on the old code.
