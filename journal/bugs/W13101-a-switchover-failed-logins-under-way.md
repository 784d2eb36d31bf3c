# W13101: a switchover failed logins that were under way

Found by a model testing clients and connectors.

## How it showed
Clients that connect for each request got a few errors with each switchover, though a gateway is meant to hide it.

## Cause
A node whose role is changing refuses a login at once, so that libpq tries its next host. A gateway's client has no next host, and the gateway cannot replay SCRAM.

## Fix
For a gateway's client the node repeats the failed step for up to 2 s, and checks that the password is still the one that was proved. A node that is stopping lets such a login finish, since the session then moves.

## Test
`logins_that_are_under_way_outlast_a_switchover` in `crates/ledgerline/tests/cluster/gateway/moves.rs`, which races. The finder's script passes now.
