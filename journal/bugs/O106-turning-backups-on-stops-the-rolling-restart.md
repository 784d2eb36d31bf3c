# O106: turning backups on stops the documented rolling restart at its first node

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/backups.md`: "restart the storage nodes one at a time". `docs/operations.md`: "with the wait below after each". **Needs:** an operator's step.
**Shows:** on nine storage nodes, `archive` is added and one node is restarted. Ten seconds later, `status --wait 60` begins, and fails: "no copy of group 1 is ready to archive it". The lag that pages as ArchiveBehind is then at 69 s (2 of 2). Only restarting more nodes of a degraded cluster can end it. **Control:** a restart without the new line.

## Cause
The writer begins to archive once any registration names an archive, and `status --wait` counted its lag, which only more restarts could end.

## Fix
`status --wait` passes only a healthy cluster. While the storage nodes differ in `archive` and one has started within ten minutes, the archive's problems are listed but do not count against health.
A change that is left half done is degraded after that, and `ArchiveBehind` pages throughout. The leader prefers an archive that has every group to one of more nodes.

The first fix let `status --wait` pass one degraded state. That weakened P337, and missed a lost archive.

## Test
`a_rolling_restart_that_turns_backups_on_can_wait_after_its_first_node` in `crates/ledgerline/tests/cluster/backups.rs`, and `a_change_that_is_complete_or_abandoned_is_not_under_way` in `crates/ledgerline/src/status/archive.rs`.
