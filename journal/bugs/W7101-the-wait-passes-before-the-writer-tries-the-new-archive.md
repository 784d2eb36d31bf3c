# W7101: the wait passes before the writer tries the new archive

Found by a model testing rolling changes of `archive`.

## How it showed
A rolling restart changed `archive` to a folder that could not be written. `status --wait` passed after the restart that brought it into use, and failed only after the next.
Before O106's last fix, five waits of six passed.

## Cause
By reading: `in_use` in `ledgerline/src/status/archive.rs` goes by the registrations. The writer's `ArchiveStatus` names no archive, and is about the old one until the writer has read them.

## Fix
None yet.

## Test
`checks/known-bugs/W7101-the-wait-passes-before-the-writer-tries-the-new-archive.py`. It depends on timing.
