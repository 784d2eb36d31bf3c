# W6302: a crash as the archive takes over keeps the mount point in use

Found by a model testing the rule for an archive's folder.

## How it showed
The first start after `rebuild-metadata` came before the mount. The next had it, and was killed as its first manifest appeared. A whole run with the mount followed.
A later start without the mount archived to the mount point, and `status` called that archived. The build before the fix for W5301 does the same.

## Cause
As in [W6301](W6301-a-crash-before-the-first-record-disowns-the-archive.md), the manifest is published before it is recorded. The archive then ends after `reached`, so `ArchiveProgress::with` never
begins the record anew. The mount point passes for an older copy of the archive, which `Archive::resume` accepts.

## Fix
That of [W6301](W6301-a-crash-before-the-first-record-disowns-the-archive.md).

## Test
`the_archive_answers_recovery_after_a_crash_in_the_first_round` in `crates/archive/tests/archive/mount_points.rs`.
