# W60: a flood of TLS handshakes at the SQL port held up commits

## How it showed
A stranger opened connections to the SQL port as fast as the node would take them, and began a TLS handshake on each.
The commits of clients that had logged in all but stopped: with two event loops, one client went from 577 a second to
under one.

## Cause
Logins ran on the event loops that run statements, and were spread over all of them. Up to 10,000 may be under way, so
each step of a statement waited in its loop's queue behind hundreds of handshakes.

## Fix
All that comes before the end of a login runs on event loops of its own, half as many as `threads`. A connection moves
to the others once it has logged in. Under the same flood that client went from 886 commits a second to 820.

## Cost
A node has more threads. A crowd of logins, as after a failover, has half as many cores for its handshakes. A flood
still delays other logins, and cancel requests, which come through the same door.

## Test
`handshakes_do_not_run_on_the_loops_that_run_statements`, in `crates/server/tests/server/handshakes.rs`.
