# W2509: leftovers in a mount point lift the archive's veto

Found by a model testing backups and upgrades.

## How it showed
The cluster was upgraded by the changelog's steps, and `backups --verify` passed. Put back, it opened unasked with 3 of 4 archived rows.

## Cause
The metadata records only the timeline's number, which the stray objects have too. `Archive::find_end` (`archive/src/timeline.rs`) believes them, though they have no term. The changelog does not say to empty the mount point.

## Fix
None yet.

## Test
`checks/known-bugs/W2509-leftovers-in-a-mount-point-lift-the-veto.py`, which is expected to fail.
