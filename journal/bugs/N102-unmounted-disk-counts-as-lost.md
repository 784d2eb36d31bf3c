# N102: An unmounted disk counts as a lost one

Found by a model reading the project's records.

## How it showed
An unmounted disk counts as a lost one. A node that starts on an empty mount point ends recovery's wait for it. After a power cut with three old disks, the volume then opens without a commit that the unmounted disk has. Files overwritten in place (`cp`, `rsync --inplace`) and device snapshots are not recognised as copies either.
Recorded: `journal/silent-nodes.md`, "What it does not save"; W620. Cure: `RequiresMountsFor` in the unit.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N102-unmounted-disk-counts-as-lost.py`, which is expected to fail.
