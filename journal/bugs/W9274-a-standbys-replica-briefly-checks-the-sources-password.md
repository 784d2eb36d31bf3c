# W9274: a standby's replica briefly checks the source's password

## How it showed
Once in some ten rejoins, a login as `ledgerline` to a replica got `28P01`, 0.1 s after `rejoin`. That node had just been woken from a pause. The next login, 0.2 s later, succeeded.

## Cause
This is from reading, and has not been confirmed. A replica that starts, or skips batches, serves at once, and reads the volume's duty on the side (`keep_standing_known`, in `crates/region/src/switch.rs`).
Until that one read ends it may not know that it is in a standby. It then checks the superuser against the stored password, which is the source's.

## What would close it
Logins could wait while the duty is unknown. That puts a page read before logins on every cluster's replicas, so it needs its own test of failovers.
