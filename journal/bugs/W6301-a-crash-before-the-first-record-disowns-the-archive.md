# W6301: a crash before the first record disowns the archive

Found by a model testing the rule for an archive's folder.

## How it showed
The first start after `rebuild-metadata` came before the mount, on an empty mount point. The cluster was killed as its first manifest appeared, and started again.
The real archive was refused once it was mounted. It came with the fix for W5300. The crash must fall between the manifest and one write of the metadata.

## Cause
`record_progress` in `storage/src/archiver/timeline.rs` runs only after publishing, and keeps an unrecorded manifest only in memory.
The next start records the mount point's manifest as `inherited`, as if it had found an archive there, so the real one is stray.

## Fix
None yet.

## Test
`checks/known-bugs/W6301-a-crash-before-the-first-record-disowns-the-archive.py`.
