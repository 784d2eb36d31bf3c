# K211: a standby region serves balances of any age

## How it showed
The manual said so, and a model comparing the manual with the brief listed it: replicas refuse reads beyond 1 s, and a standby region never did. `/replica` passed there too.

## Cause
Only the standby's leader knew the lag, and only for `status`.

## Fix
A statement that reads tables fails with `57P03` once the region is 15 s behind, or cannot tell. A source's clock that is as far ahead counts as the latter. `/replica` then fails, and calls are not grouped.
The check is in the session, not the engine, so that a client can still log in and set `ledgerline.max_region_lag`.

Replicas learn the region's time from the standing's page. An idle source gives the leader nothing to log, so it now logs that time every 2 s. An idle standby's archive therefore gets a small pack as often.

A region that has stopped still serves whoever connects to a node directly, since that is how its last commits are saved. It fails `/replica`, and gets no reader from a gateway.

## Test
`a_standby_region_that_is_behind_or_cannot_tell_refuses_reads_on_every_path`, in `crates/server/tests/server/region_lag.rs`, and `a_standby_refuses_readers_once_its_source_has_long_been_silent`, in `crates/ledgerline/tests/cluster/regions.rs`.
Both use the new setting, so neither can run on the old code.
