# W3004: an outage of the archive ends a small snapshot

Found by a model that tested the archive's holds, pauses and scrubbing.

## How it showed
While the store was away, a snapshot that held a tenth of `snapshot_log_mb` got `72000`. Real processes showed it twice before N133's fix, and in neither of two runs after.
It depends on when storage merges, and the simulator still showed it.

## Cause
Storage reports all that it keeps for old points as one number, with the log that it holds for the archive. `Retention::handle_readers` charged that to the oldest snapshot.

## Fix
No snapshot is ended while the archive is late, unless a disk is full or half of the room has gone. Taking the archive's log off the number was dropped:
storage counts other bytes than the writer does, and only as merges meet them.

## Cost
During an outage, snapshots are bounded by the disks' room, as the archive's log is.

## Test
`a_snapshot_is_not_charged_the_log_that_a_late_archive_holds` in `crates/sim/tests/scenarios/snapshots.rs`.
