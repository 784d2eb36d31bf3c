# After an upgrade from 0.2.0 and a power cut, that release can no longer restore an earlier moment

Found by a model testing upgrades and the operator's tools.

## How it showed
- **Promise.** "There is no way back, except to restore a moment from before that" (docs/operate/upgrade.md).
- **What happens.** The earlier release's `restore --to-time`, for a moment before the upgrade, fails with "is damaged: unknown field `is_unproven`". The new release's `restore` migrates the volume, so only a dump is left.
- **Needs.** After the upgrade, one recovery after the storage machines have rebooted, and then the archive's next upkeep, some minutes later. The script takes under five minutes.
- **Shown** in 2 runs of 2, one from each earlier build. **Control:** every node restarts without a reboot, and the restore has every row.
- **Cause.** crates/protocol/src/leader/upkeep.rs sets `Cut::is_unproven`, and every later manifest carries that history. `collect_manifests` in crates/archive/src/collect.rs then deletes the last manifests that the earlier release can read.

## Status
Open, with no attempt at a fix. It has no test yet.
