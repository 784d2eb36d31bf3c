# W4011: replacing a lost archive stops the rolling restart

Found by a model testing dumps and the runbook.

## How it showed
Giving a lost archive a new URL, as the runbook says, fails `status --wait` at the first node of the rolling restart.
It failed after three of six restarts. This is what O106's fix left.

## Cause
`is_partly_set` in `ledgerline/src/status/archive.rs` is false while the old URL still has a copy of every group, so its lag counts.

## Fix
While a rolling restart changes `archive`, the old archive's problems do not count against health. See O106.

## Test
`a_change_that_is_complete_or_abandoned_is_not_under_way` in `crates/ledgerline/src/status/archive.rs`.
