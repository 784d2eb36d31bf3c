# N126: Metadata newer than the disks makes nodes erase their disks

Found by a model reading the project's records.

## How it showed
Metadata newer than the disks makes nodes erase their disks. Put the data folders back to a copy, and keep or restore metadata from a later moment. Most nodes are then below their marks and are condemned, and "a few may erase their disks", which may be the operator's only copy.
Recorded: the last line of "A torn volume" in `docs/runbook.md`; the verdict is `BelowMark` in `crates/protocol/src/trust/disk.rs`. The guard in `crates/storage/src/condemn_guard.rs` should keep a disk until three others of each of its groups answer, so first find out which disks pass it. Cure: only the warning, and `rebuild-metadata`.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N126-newer-metadata-erases-disks.py`, which is expected to fail.
