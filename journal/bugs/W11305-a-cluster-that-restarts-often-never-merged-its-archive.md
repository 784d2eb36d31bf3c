# W11305: a cluster that restarted often never merged its archive, and then lost its history

Found in 0.3.0 by a model that tested clones and backups.

## How it showed
A small cluster was restarted every minute or so. No run was ever written, and nothing said so. After 3,600 manifests its snapshots and clones could not be read, and two restarts later their objects had been deleted.

## Cause
There were three, and each alone would have been harmless.
1. A node woke its maintenance when it took on its first group. Unwritten groups are taken on a round before the others, so the pass at each start saw only those.
2. Nobody was responsible for a group that its own archiver neglected.
3. Readers followed 3,600 manifests, and took whatever lay beyond for absent. The collector then agreed with them.

## Fix
1. Maintenance is woken whenever a node takes on a group.
2. The node that publishes merges any part that has waited 800 rounds. At 2,400 it publishes no more log until that is done, and `status` says why. So a node that never lives to its second round cannot add to the backlog either (`archive/src/backlog.rs`).
3. A reader goes on past 3,600 manifests unless runs cover all that is older. That also opens an archive which 0.3.0 had left in this state, if it had not yet deleted the packs.

The limit had one use: a pack that the store withheld for good dropped out after an hour, and a new base followed. With no more publishing, that pack would have ended the backups. At the limit it is now declared lost, as a damaged one is.

We did not simply remove the readers' limit, because a store that refuses deletions would then fill their memory.

## Cost
A store that takes packs and refuses runs now stops getting log after 40 minutes, and storage keeps that log as in any outage.

## Tests
- `crates/sim/tests/scenarios/archive_maintenance.rs`: `parts_are_merged_at_each_start_though_some_groups_are_unwritten` and `the_backlog_is_bounded_though_storage_restarts_after_every_round`.
- `crates/archive/tests/archive/backlog.rs`, with 3,700 manifests.

Both scenarios, and the test with 3,700, fail with the fixes taken out. No test has a withheld pack at the limit.
