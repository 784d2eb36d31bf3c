# W13800: a snapshot's name was given twice after its record had been lost

Found by a model that tested the fix for [W13203](W13203-a-snapshot-that-lost-its-record-vanished.md), which caused it, before its release.

## How it showed
`snapshot create` took the name of a snapshot that had lost its record. Neither could then be opened by name.

## Cause
A confirmation alone had come to count as a snapshot everywhere but in the check for a name that is in use.

## Fix
It counts there too, so the broken snapshot has to be dropped first.

## Test
`a_snapshot_that_has_lost_its_record_is_reported_and_keeps_its_layers` in `crates/archive/tests/archive/named.rs` now tries the name again. That line was not run without the fix.
