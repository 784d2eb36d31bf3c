# W11201: a second standby hides its lag after a move

## How it showed
A model testing standby regions moved to one of two standbys. The other lacked every later commit, and said that it was healthy and under a second behind. When forced, it named a moment that it had never reached.

## Cause
The standby took its source's newest manifest as proof that it had every commit. That holds only for a source that takes the commits.

## Fix
The standby's time advances by a source that writes, and through a source that follows it is that source's own. It stands still while the source has stopped, or the last handover names another standby.
The last case is that of a source which returns from a disaster, and publishes a manifest before its stop.

The finder's script reads the second standby after 20 s, and fails on the refusal that [K211](K211-a-standby-region-serves-balances-of-any-age.md) now brings. Its replacement reads with `ledgerline.max_region_lag = 0`, and is otherwise the same.

## Test
`a_second_standbys_lag_is_that_behind_the_region_that_takes_commits`, in `crates/sim/tests/regions/times.rs`.
