# T17: a retry's wait for a reservation failed others with 55P03

## How it showed

A retry waited to reserve a row that had an open increment. Another increment, with a short `lock_timeout`,
queued behind it and failed. Without the retry it would not have waited, and `docs/sql.md` says that a
reservation causes no 55P03.

## Cause

A request that runs out of time revokes the reservations in its way. This one was only wanted, so there was
none to revoke.

## Fix

A request for a row that has run out of time, or that may not wait, is granted if nothing but waits for
reservations is in its way.

## Test

`a_reservation_that_is_only_wanted_fails_nobody`, in `crates/engine/tests/engine/seniority.rs`.
