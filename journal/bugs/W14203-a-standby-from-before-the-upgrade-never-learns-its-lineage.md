# W14203: a standby from before the upgrade never learns its lineage

## How it showed
A model testing the fixes of regions moved from west to east under 0.3.0, made north a standby of east, and upgraded all three. East was lost, north took over, and west was forced. North and west both took commits for good, with every archive in reach.

## Cause
A standby inherits [its source's lineage](../a-regions-lineage.md) at its restore, and from batches that write the source's standing. Release 0.3.0 did neither, and a source that just goes on writing makes no such batch.

## Fix
None yet.

## Test
`checks/known-bugs/W14203-a-standby-from-before-the-upgrade-never-learns-its-lineage.py`, which is expected to fail.
