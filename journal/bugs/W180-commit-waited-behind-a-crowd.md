# W180: a commit waited behind a crowd of statements that do not yield (partly mended)

## How it showed
Six hundred endless statements were sent at once to a writer with two cores. A commit that was sent just after them took 4 to 14 s.

## Cause
An event loop ran its queue in order, and the watchdog needs some milliseconds to take the loop from each such statement.

## Fix
Every other thread that takes a loop over begins with the newest tasks in its queue. So a request that arrives behind the crowd waits for
one or two hand-overs, and the oldest task still runs after at most two. In one run of each on a busy machine, the commit took 5.15 s before and 0.09 s after.

A request in the middle of the crowd still waits. Nothing tells it from the others until each has had its few milliseconds. A shorter first turn
would send ordinary statements to the back of the crowd too.

## Cost
A request near the front of a crowd can wait for twice as many hand-overs as before.

## Test
`a_task_behind_many_that_do_not_yield_waits_for_few_of_them_and_starves_none`, in `crates/server/src/event_loop.rs`. The script in
`checks/known-bugs` shows the wait that is left.
