# W9274: a standby's replica briefly checks the source's password

## How it showed
Once in some ten rejoins, a login as `ledgerline` to a replica got `28P01`, 0.1 s after `rejoin`. That node had just been woken from a pause. The next login, 0.2 s later, succeeded.

## Cause
A replica that started, or skipped batches, served at once, and read the volume's duty on the side (`keep_standing_known`, in `crates/region/src/switch.rs`).
Until that one read ended it did not know that it was in a standby, and checked the superuser against the stored password, which is the source's.

## Fix
The engine is told that it is fresh only while the duty is known. Every request and login waits for such a word (R10), so this covers slots and `ledgerline.min_lsn` too.
It costs a replica one page read when it starts or drops its cache. A skip that leaves the duty's page alone no longer restarts that read, which could have kept a lagging replica from ever serving.

## Test
`a_standbys_replica_admits_no_request_before_it_knows_what_it_is`, in `crates/sim/tests/regions/main.rs`.
