# W9022: a session whose call was in a group showed as idle

## How it showed
It was found by reading. A call's `now()` is fixed when it joins its group, which may commit 400 ms later. Meanwhile `pg_stat_activity` had its
session as `idle`, with no `xact_start`. A job that exports the rows up to `min(xact_start)` would have passed over that call's rows. It was never released.

## Cause
The session noted a grouped call only once it was answered.

## Fix
It shows as `active`, with the first call's text, from when its calls go to a lane until it has collected them.

## Cost
One more reading of the clock and an uncontended lock for each batch. The session stays `active` until its task is woken, which may be only when the commit is durable.

## Test
`a_call_that_is_out_in_a_group_shows_as_an_open_transaction`, in `crates/sql/src/group/tests/mod.rs`.
