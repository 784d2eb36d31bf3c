# W2500: an upgraded cluster archives into a bare mount point

Found by a model testing backups and upgrades.

## How it showed
Every node ran this release. Rounds went to the bare mount point, `status` was healthy afterwards, and those commits could not be restored, as in B4.

## Cause
A leader that resumed through a node of 0.2.0 has no term, so `check_term` checks nothing. `Archiving::poll` (`protocol/src/archiving/mod.rs`) asks again only every 60 s, and not when a node restarts.

## Fix
None yet.

## Test
`checks/known-bugs/W2500-upgraded-cluster-archives-into-a-bare-mount-point.py`, which is expected to fail.
