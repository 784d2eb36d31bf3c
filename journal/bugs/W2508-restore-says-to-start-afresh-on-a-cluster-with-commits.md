# W2508: `restore` says to start afresh on a cluster with commits

Found by a model testing backups and upgrades.

## How it showed
The cluster was healthy and took commits. A restore to another moment said "run that again, or start afresh". One to the same moment reported success, though the later commit was still there.

## Cause
Only the command removes its plan. While that is there, `origin::begin` (`volume/src/origin.rs`) skips W1600's check, and `choose` (`commands/backup/restore.rs`) speaks first.

## Fix
None yet.

## Test
`checks/known-bugs/W2508-restore-says-to-start-afresh-on-a-cluster-with-commits.py`, which is expected to fail.
