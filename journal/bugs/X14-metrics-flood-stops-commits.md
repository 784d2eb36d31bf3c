# X14: a stranger who flooded `/metrics` stopped commits

## How it showed
One process with no credential opened 500 connections to the monitoring port, and pipelined `GET /metrics` on each.
Commits fell from hundreds a second to under three, and on a small machine the writer lost its lease.

## Cause
HTTP was served on the one to four threads that carry the log, the acknowledgments and the lease, and each request
rendered every metric there. Strangers' TLS handshakes on the node port ran on those threads too.

## Fix
HTTP has a thread of its own, and so has the accepting of connections on the node port, up to the end of the
handshake. A connection moves to the network's threads only once its peer has proved to be a member. An HTTP connection
that pipelines gets one request in each turn, so health checks are still answered during a flood.

The rendered text is not cached, since a scrape just after an event should show that event.

## Cost
Each node has two more threads. A node answers handshakes on one core, where a database node used up to four.

## Test
`doors::a_flood_of_scrapes_takes_no_time_from_the_threads_that_carry_the_log`, in the cluster tests, compares the
threads' processor time. `handshakes_do_not_run_on_the_threads_that_carry_messages` is in `crates/host/tests/real.rs`.
