# W123: many long parses held up commits

## How it showed
600 sessions parsed a text of 80 KB again and again, on a writer with two cores. Another session's update waited 21 s.

## Cause
This is X15 by another way. A long text is parsed on a thread of its own, which took no turns, and ran at the priority of
the threads that ship the log.

## Fix
Only as many long parses run at once as there are cores, and the rest wait (`in_background_in_turn`). Giving them the
lowest priority, as long searches have, was tried and did not help: they map much memory, and other threads then waited
for them at the kernel's lock on the address space.

## Cost
A statement of over 64 KB can wait for other sessions' long parses. A cancel or a timeout ends the wait. A request just
behind such a crowd still waits while each member is taken off its loop, as under X15: 14 s in the case above, on a very
busy machine. Cancelling all 600 now takes half a second, where it took over 40 s.

## Test
`calls_that_take_turns_never_outnumber_the_cores`, in `crates/value/src/interrupt.rs`.
