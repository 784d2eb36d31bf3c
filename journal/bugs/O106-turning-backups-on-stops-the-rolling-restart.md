# O106: turning backups on stops the documented rolling restart at its first node

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/backups.md`: "restart the storage nodes one at a time". `docs/operations.md`: "with the wait below after each". **Needs:** an operator's step.
**Shows:** on nine storage nodes, `archive` is added and one node is restarted. Ten seconds later, `status --wait 60` begins, and fails: "no copy of group 1 is ready to archive it". The lag that pages as ArchiveBehind is then at 69 s (2 of 2). Only restarting more nodes of a degraded cluster can end it. **Control:** a restart without the new line.

## Cause
The writer begins to archive once any registration names an archive, and `status --wait` counted its lag, which only more restarts could end.

## Fix
While no archive has a copy of every group, `status` says so in place of the lag, and `status --wait` passes if that is the only problem. This also covers turning
backups off, and a new URL or key. The cluster stays degraded and the lag still pages, on purpose: calling it healthy would hide a change that was left half done.

## Test
`a_rolling_restart_that_turns_backups_on_can_wait_after_its_first_node` in `crates/ledgerline/tests/cluster/backups.rs`.
