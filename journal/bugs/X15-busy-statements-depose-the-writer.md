# X15: many computing statements held up commits, and deposed the writer

## How it showed
One role ran a slow `LIKE` on 1,200 connections of a writer with two cores. Another session's one-row update waited for
40 to 60 s, and in some runs the writer lost its lease.

## Cause
A statement that computes without yielding loses its event loop, and keeps its thread. Nothing bounded how many of
those threads ran, so the threads that ship the log, renew the lease and free the loops each got a thousandth of a core.
Long searches for regular expressions, and sorts, had threads without a useful bound too.

## Fix
The threads that have lost their loops take turns (`server/src/crowd.rs`). As many as the `threads` setting compute at a
time, and the rest are parked at their next checkpoint, where they hold nothing that other sessions share. The watchdog
gives out the turns, and wakes a parked statement that is cancelled or has timed out. A turn is counted from when its
thread has woken, so that a busy machine does not take it away unused.

Lowering the priority of every such thread would have been shorter. But a priority cannot be raised again, and a thread
also loses its loop by being preempted, perhaps with one of the engine's locks in hand. That cure is used only for
searches for regular expressions, which have no checkpoint, take no lock and have a thread that ends with them: those
that outnumber the cores run at the lowest priority. Each loop has at most four threads for sorts and passwords.

## Cost
Statements that do not yield use `threads` cores between them, where they could use all. A short request that arrives
just behind a crowd still waits while the watchdog takes each member off the loop, for 2 to 4 ms each. In the case
above, on a machine that was busy with other work, the first update waited 9 s, and no later one over 0.5 s.
That wait is [W180](W180-commit-waited-behind-a-crowd.md).

## Test
`statements_that_do_not_yield_take_turns` and `long_searches_of_regular_expressions_give_way`, in
`crates/ledgerline/tests/cluster/crowds.rs`, count the threads that want a core.
