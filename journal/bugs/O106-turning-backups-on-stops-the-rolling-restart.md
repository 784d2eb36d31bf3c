# O106: turning backups on stops the documented rolling restart at its first node

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/backups.md`: "restart the storage nodes one at a time". `docs/operations.md`: "with the wait below after each". **Needs:** an operator's step.
**Shows:** on nine storage nodes, `archive` is added and one node is restarted. Ten seconds later, `status --wait 60` begins, and fails: "no copy of group 1 is ready to archive it". The lag that pages as ArchiveBehind is then at 69 s (2 of 2). Only restarting more nodes of a degraded cluster can end it. **Control:** a restart without the new line.

## Cause
The writer begins to archive once any registration names an archive, and `status --wait` counted its lag, which only more restarts could end.

## Fix
`status --wait` passes only a healthy cluster. The archive's problems are listed but do not count against health while only more restarts can end them: the storage node that started last did so within ten minutes,
others differ from it in `archive`, and its archive is not yet in use with a copy of every group.
A change that is left half done is degraded after that, and `ArchiveBehind` pages throughout. The leader prefers an archive that has every group to one of more nodes.

The first fix let `status --wait` pass one degraded state. That weakened P337, and missed a lost archive.
The second excused the new archive too. So a rolling restart to a URL that did not work passed every wait but the last, and ended a backup that did. One node without the setting also hid an outage for ten minutes after any other's restart.

While backups are being turned on, `status --wait` still passes with nothing backed up, as it did before the first restart. To fail there is this bug.

## Cost
On a large volume, the wait after the restart that brings the new archive into use lasts until its first copy is made.

## Test
`a_rolling_restart_that_turns_backups_on_can_wait_after_its_first_node` in `crates/ledgerline/tests/cluster/backups.rs`, and `a_change_that_is_complete_or_abandoned_is_not_under_way` in `crates/ledgerline/src/status/archive.rs`.
`a_rolling_restart_cannot_go_on_once_a_new_archive_that_does_not_work_is_in_use` and `the_new_archive_is_judged_as_soon_as_it_is_in_use` are beside them.
