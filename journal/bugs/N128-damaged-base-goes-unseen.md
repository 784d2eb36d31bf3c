# N128: Damage to a base backup goes unseen

Found by a model reading the project's records.

## How it showed
Damage to a base backup goes unseen. Nothing reads a base again, so `status` and the alerts stay healthy while every restore that needs it would fail. Only `backups --verify`, which the operator must schedule, finds it, and the repair is to delete an object by hand.
Recorded: `docs/backups.md`; `docs/runbook.md`, "ArchiveGap". Cure: none proposed.

## Cause
Upkeep and the survey went by listings alone.

## Fix
The node that publishes scrubs every base and run that a restore could need (`archive/src/scrub.rs`), and puts a note beside one that is damaged or lacks a piece.
Readers then prefer a chain without it. If there is none, the survey shows a gap, and the group's archiver writes a base at once. An idle group's new base has
the old one's stretch, so it takes a lower nonce, by which every release prefers it. A damaged marker, which failed every restore and every survey, is put back too.
And `status` is no longer healthy between a failover and the new writer's first survey, when a gap was forgotten.

Declaring the layer lost was dropped: that is for good, so an object that was away for a moment, or is put back, would have cost history.

Damage is still unseen until its layer's turn comes: up to as long as the layer has existed, a day at most, and longer beyond 2 TB. A damaged pack waits for its merge.

## Cost
Up to 24 MB/s of reads from the store, and a layer every 4 s. 0.2.0 ignores the notes.

## Test
The three scenarios of `crates/sim/tests/scenarios/archive_damage.rs`, and `crates/archive/tests/archive/scrubbing.rs`.
