# W3100: A restore of only the changed files is not noticed

Found by a model testing the fixes for old disks.

## How it showed
A folder that `rsync -r --inplace` had restored was not known for a copy. With three restored in that way, a fourth node started without its disk mounted, and the volume opened without an acknowledged commit, as in [N102](N102-unmounted-disk-counts-as-lost.md). 0.2.0 has it too.

## Cause
`Folder::is_overwritten` in `protocol/src/trust/name.rs` notices an `identity` that was written again, or a journal whose time was set. A tool that skips equal files, and sets no times, does neither.

## Fix
None yet. The journal then has the times that the node's own last write would have left.

| Considered | Why not |
|---|---|
| A journal that was written after the machine booted, with no local mark | So is that of every restarted container. |
| A manifest that was written long after its birth | It differs only if there was a flush since the copy. |
| The time in each frame, held against the file's | It changes the format, and a write that a power cut has lost may look the same. It is the one left to try. |

## Test
`checks/known-bugs/W3100-restore-of-changed-files-is-not-noticed.py`, which is expected to fail.
