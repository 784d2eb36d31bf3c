# W13500: the timeout of what a session had left behind ended the session

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
A session left a node that had gone silent, and worked on another. When `idle_session_timeout` ended its idle copy on the first, the live one got `57P01`.

## Cause
Every fatal error revoked the session's serial, and nodes end whatever has a revoked serial.

## Fix
A ticket also names the session's stay on the node that signed it. A node's own errors revoke only that stay. `pg_terminate_backend` still ends the session everywhere, since its pid names the session.

## Test
`a_node_that_ends_what_a_session_has_left_behind_does_not_end_the_session` in `crates/ledgerline/tests/cluster/gateway/tickets.rs`, which was not run against the old code.
