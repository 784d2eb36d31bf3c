# W11703: a queue for one lock stopped the writer

Found by a model that pushed the system to its stated limits.

## How it showed
With 1,500 sessions waiting for one advisory lock, the lock all but stopped changing hands, and nobody could log in. That went on for minutes after the clients had left.

## Cause
Every second each waiter searched for a deadlock through all the waiters ahead of it, and through all those ahead of each of them, under the mutex that logins need.
Four other steps were linear in the queue, for each waiter: finding its own place, finding whether anyone ahead was in its way, choosing whom to wake when anyone left,
and, for a strong lock on a table, looking through every session's weak locks.

## Fix
- The waiters are kept in lines, by mode and terms (`lock/waiters.rs`). Each of those questions looks at one end of each line.
- A search follows only the last waiter of each line, and one survey of where a lock's holders lead clears all its waiters for 50 ms (`lock/deadlock.rs`).
- A strong request skips the sessions' weak locks if another strong request is already waiting.

Two simpler cures were weighed. Making the search linear would still have cost 10^8 steps a second at 10,000 waiters. One detector for the whole node would have changed which
waiter finds a cycle and when, on which the choice of the victim rests.

A lock's *holders* are still a packed list, which each attempt reads. With 10,000 of them that is 80 kB, and no mutex but the lock's own is held.

## Test
`each_of_ten_thousand_waiters_costs_what_each_of_a_hundred_does` counts looks at owners, waiters and holders for seven kinds of queue, in simulated time.
`a_search_finds_whatever_following_every_wait_does` compares the search and the survey with a naive twin on generated graphs.
The newest test was not run on the old code. The finder's script failed there, and passes now.
