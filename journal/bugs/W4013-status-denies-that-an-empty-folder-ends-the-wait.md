# W4013: status denies that an empty folder ends the wait

Found by a model testing dumps and the runbook.

## How it showed
After a power cut with one dead disk, `status` says that an empty folder will not help, though it does, which steers the operator to `vouch`.
With two dead disks it is the runbook that misleads: empty folders do not end the wait, and `vouch` is needed though no machine stays off.

## Cause
`why_unwritable` in `ledgerline/src/status/diagnose.rs` has one remedy for every `DoubtfulDisks`.

## Fix
None yet. Start the node on an empty folder before you vouch.

## Test
`checks/known-bugs/W4013-status-denies-that-an-empty-folder-ends-the-wait.py`.
