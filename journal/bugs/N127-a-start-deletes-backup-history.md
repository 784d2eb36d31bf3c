# N127: A start deletes backup history

Found by a model reading the project's records.

## How it showed
A start deletes backup history. The retention runs on while a cluster is stopped. Starting it after longer than that expires all but its last moment, with no question asked, just when an operator may want an earlier one.
Recorded: `docs/backups.md`, "What can be restored"; `horizon` in `crates/archive/src/collect.rs`. Cure: none but "restore first, or raise `archive_retention`".

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N127-a-start-deletes-backup-history.py`, which is expected to fail.
