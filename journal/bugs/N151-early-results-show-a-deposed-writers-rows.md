# N151: With `early_results`, rows that a transaction did not lock can be stale: a regression

Found by a model reading the project's records.

## How it showed
With `early_results`, rows that a transaction did not lock can be stale: a regression. For half a second after a failover, a deposed writer shows them. The promise of fresh reads was narrowed to fit (288ab3ee). The setting is off by default.
Recorded: `docs/sql.md`; step 9 of the upgrade in `CHANGELOG.md`. Cure: 68177c32 bounded it by the lease.

## Cause
With early results, rows needed only a running lease, and no confirmation of their own.

## Fix
The exception is removed, for locked rows too, since a successor may have changed those as well. The planted bug 74 went with it.

**Cost:** each early result waits for one round of echoes. It still waits for no fsync.

## Test
`an_early_result_has_every_commit_that_was_acknowledged_before_it`.
