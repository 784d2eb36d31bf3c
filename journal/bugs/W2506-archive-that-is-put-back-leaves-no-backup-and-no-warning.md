# W2506: an archive that is put back leaves no backup, and no warning

Found by a model testing backups and upgrades.

## How it showed
`status` was healthy and `down` did not warn, but no later commit could be restored. In a young archive, none at all could. A cluster that runs on shows the gap at a later survey, and closes it.

## Cause
The copy has the leader's term, so `check_term` passes. `Archive::publish` (`archive/src/volume.rs`) never checks that the manifest's `previous` is there, and `down` trusts a survey from before the loss.

## Fix
None yet.

## Test
`checks/known-bugs/W2506-archive-that-is-put-back-leaves-no-backup-and-no-warning.py`, which is expected to fail.
