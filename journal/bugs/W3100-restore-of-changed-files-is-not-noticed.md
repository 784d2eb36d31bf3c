# W3100: A restore of only the changed files is not noticed

Found by a model testing the fixes for old disks.

## How it showed
A folder that `rsync -r --inplace` had restored was not known for a copy. With three restored in that way, a fourth node started without its disk mounted, and the volume opened without an acknowledged commit, as in [N102](N102-unmounted-disk-counts-as-lost.md). 0.2.0 has it too.

## Cause
`Folder::is_overwritten` in `protocol/src/trust/name.rs` notices an `identity` that was written again, or a journal whose time was set. A tool that skips equal files, and sets no times, does neither.

## Fix
**Mended if the node flushed between the copy and the restore,** as it does within 30 s of a write. The manifest then differs, so the tool writes over it. A node writes a manifest only as it makes the file,
so one that was written over 10 s after its birth, and since the last start, shows a copy. Nothing new is stored. With the script's restore made after a flush, the volume opened without the commit before, and now waits.

**Open for a copy from since the last flush.** Only the journal differs then, and it has the times that the node's own last write would have left.

| Considered | Why not |
|---|---|
| A journal that was written after the machine booted, with no local mark | So is that of every restarted container. |
| A manifest that is newer than its folder, which needs no limit of time | A tool that makes a missing file after it hides that. |
| The time in each frame, held against the file's | It changes the format, and a write that a power cut has lost may look the same. It was not built. |

## Cost
A node that stalls for 10 s between making a manifest and filling it, and does not flush again, takes its folder for a copy at its next start. That lasts until a writer has checked the disk.

## Test
`a_manifest_that_was_written_over_shows_a_copy_until_that_is_noted` in `crates/protocol/tests/rules/starting.rs`.

## Closed
[An empty directory now answers for no disk](../empty-directories.md), so nothing rests on recognising a copy. The fix above and its tests are deleted.
`an_empty_directory_does_not_answer_for_the_disk_that_has_the_last_copy` in `crates/sim/tests/scenarios/doubt.rs` is the test.
