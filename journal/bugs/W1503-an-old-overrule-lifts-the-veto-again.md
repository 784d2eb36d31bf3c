# W1503: an old `overrule-archive` lifts the veto again

Found by a model that tested the mends of backups.

## How it showed
A site is copied after that command and before its next commit. Put back while the archive is away, it opens without archived commits.

## Cause
`ArchiveEnd::unknown` names only the cut's LSN, opening logs no batch, and registrations keep the word. It should end with the cut that used it.

## Fix
None yet.

## Test
`checks/known-bugs/W1503-an-old-overrule-lifts-the-veto-again.py`, which is expected to fail.
