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

At first this missed clients that add a child and then take `FOR SHARE` on its parent, so six of them still starved an `UPDATE`. Each already held
`FOR KEY SHARE`, and a holder was not counted and passed every waiter. One that was not yet in the first waiter's way now counts, and its `FOR SHARE`
waits behind a starved waiter. Only the first waiter is protected. Those behind it can be passed until it has had its turn.

## Cost
Once a writer has been starved in this way, new sharers wait until it has had its turn, where in PostgreSQL they would not. Meanwhile
`NOWAIT` fails and `SKIP LOCKED` skips the row, as they would once the writer had it. If that writer goes on to change the row's key or to delete it, it can
deadlock with one who waits and already holds `FOR KEY SHARE`, as it could if it had found a gap.

## Test
`sharers_that_overlap_do_not_starve_a_writer_nor_wait_for_an_older_sharer` and `sharers_that_first_take_the_key_do_not_starve_a_writer`,
in `crates/engine/tests/engine/locks.rs`, and `lock-queues`.
