# W13105: strangers who never logged in filled a gateway

Found by a model testing clients and connectors.

## How it showed
One address that knew no password held 500 logins open, and everybody else got `53300` from a gateway with 1,024 open files.

## Cause
A client took a place for a session with its startup message, and could no longer be evicted.

## Fix
It stays among the connections that can be evicted until it has logged in, and counts as a session only then.

## Test
`strangers_who_never_finish_their_logins_take_no_place_from_a_client` in `crates/ledgerline/tests/cluster/gateway/access.rs`. The finder's script passes now.
