# W6301: a crash before the first record disowns the archive

Found by a model testing the rule for an archive's folder.

## How it showed
The first start after `rebuild-metadata` came before the mount, on an empty mount point. The cluster was killed as its first manifest appeared, and started again.
The real archive was refused once it was mounted. It came with the fix for W5300. The crash must fall between the manifest and one write of the metadata.

## Cause
`record_progress` in `storage/src/archiver/timeline.rs` runs only after publishing, and keeps an unrecorded manifest only in memory.
The next start records the mount point's manifest as `inherited`, as if it had found an archive there, so the real one is stray.

## Fix
A node records where a folder ends before it publishes the folder's first manifest (`ArchiveProgress::before`). It does so at the publishing and not when the leader resumes,
since one machine alone may lack the mount, which only the other nodes' parts of the round show.

Backups go on without the metadata store. So the bug remains if the store takes no write from the first round until the publisher dies.

## Cost
One more read of the metadata, and one more listing, for each term or change of publisher.

## Test
Every history in `crates/archive/tests/archive/mount_points.rs` is also played with a crash before each writer's first manifest, and with one after it.
