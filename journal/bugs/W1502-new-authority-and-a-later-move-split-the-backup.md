# W1502: a new authority and a later move split the backup

Found by a model that tested the mends of backups.

## How it showed
The cluster passes for its own copy, and begins a timeline. Nothing is lost, but `restore` needs `--volume`. It came with B6's fix.

## Cause
A node reads its site once, at its start, while an authority changes without a restart.

## Fix
None yet.

## Test
`checks/known-bugs/W1502-new-authority-and-a-later-move-split-the-backup.py`, which is expected to fail.
