# W8553: a cancel waits behind a crowd that fills the port

Found in [a try of revocation, logins and vanished clients](../testing/revocation-logins-and-vanished-clients.md).

## How it showed
12,600 clients logged in to a starved writer with a limit of 20,000 open files. About 815 stayed in the kernel's backlog, and a cancel behind them took 27 s, and 53 s in another run. With 9,600 clients the first cancel took 1.3 s, and 27 more took at most 0.1 s.

## Cause
While the port is full and the login queue is behind, the listener accepts nobody. It cannot see that a newcomer is a cancel, or an operator.

## Fix
None yet. The listener could go on accepting, and drop the newest login instead of the oldest.

## Test
`a_cancel_passes_a_crowd_that_fills_the_port`, which is expected to fail.
