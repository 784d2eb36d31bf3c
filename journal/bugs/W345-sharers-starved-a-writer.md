# W345: sharers that overlapped starved a row's writer

## How it showed
In the outside scenario `lock-queues`. Four clients kept taking `FOR SHARE` on one row, each for 0.1 to 0.2 s. An `UPDATE` of that row
was still waiting when its `lock_timeout` of 10 s ran out. So was `FOR UPDATE` among clients of `FOR KEY SHARE`, which is the lock that
each new child takes on its parent. PostgreSQL lets sharers pass a waiter too, but the design promises fair queues.

## Cause
A running request may overtake a row's waiter until that has been woken in vain eight times. While the holders overlap, the row is
never free, so the waiter is never woken.

## Fix
The first waiter counts those who join the holders in its way. After eight it lets nobody overtake, but only once every holder that was
in its way when it came has let go. Without that condition, one idle transaction with a `DELETE` behind it would stop all new children of a row.
The change can only delay a grant. A cycle that it makes through the queue is undone without a victim, as any other is.

## Cost
Once a writer has been starved in this way, new sharers wait until it has had its turn, where in PostgreSQL they would not. Meanwhile
`NOWAIT` fails and `SKIP LOCKED` skips the row, as they would once the writer had it.

## Test
`sharers_that_overlap_do_not_starve_a_writer_nor_wait_for_an_older_sharer`, in `crates/engine/tests/engine/locks.rs`, and `lock-queues`.
