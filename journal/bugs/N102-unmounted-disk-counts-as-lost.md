# N102: An unmounted disk counts as a lost one

Found by a model reading the project's records.

## How it showed
An unmounted disk counts as a lost one. A node that starts on an empty mount point ends recovery's wait for it. After a power cut with three old disks, the volume then opens without a commit that the unmounted disk has. Files overwritten in place (`cp`, `rsync --inplace`) and device snapshots are not recognised as copies either.
Recorded: `journal/silent-nodes.md`, "What it does not save"; W620. Cure: `RequiresMountsFor` in the unit.

## Cause
Two things together. Recovery does not wait for a disk whose node has started on an empty folder (`Roster::is_lost`), unless two of the others are known to be copies. And files that were overwritten
in place were not known to be copies, since they keep their births.

## Fix
**Mended for a restore that writes every file or sets their times. Open in part for [one that does neither](W3100-restore-of-changed-files-is-not-noticed.md), and for snapshots of the device.**

A copy over the files now shows in their times (`Folder::is_overwritten` in `protocol/src/trust/name.rs`). A node writes `identity` only before `surroundings`, and never sets its journal's times.
A plain `cp` leaves `identity` written after `surroundings` was born. `cp -a` and `rsync -a --inplace` leave the journal changed later than it was written. Nothing new is stored, so it holds for folders of 0.2.0.
Such a disk is a copied folder, and with two of them recovery needs all six disks, so an empty folder ends no wait.

Three devices that are put back to snapshots leave no trace. Take a power cut that destroys b2's disk, which is replaced by an empty one. Now take one after which a1, a2 and b1 are put back, and b2 starts unmounted.
Every byte that the nodes can read in their folders is the same, so both open or neither does.

| Considered | Why not |
|---|---|
| An empty folder never ends the wait | It mends all of this, but a power cut that kills one disk would need an operator, where the failure model promises that it opens. |
| Record the folder's mount point, and refuse an empty folder that is not on it | The runbook's remedy for a dead disk is just that: to start the node on an empty folder. The shipped unit has `RequiresMountsFor`, which knows what should be mounted. |

## Cost
`chown`, `chmod` or a hard link on a stopped node's journal looks like a copy, which is why [W620](W620-files-copied-into-the-old-folder.md) left this out. It lasts until a writer has checked the disk, and never makes
a new address need a word. Where that is done at every start, as Kubernetes does for `fsGroup` by default, a power cut with a dead disk now needs `vouch`.

## Test
`files_that_are_overwritten_in_place_are_known_for_a_copy_and_no_others_are` in `crates/ledgerline/tests/cluster/overwritten.rs`.
`three_disks_from_snapshots_lose_no_commit_that_an_unmounted_one_has` in `crates/protocol/tests/rules/doubting.rs` shows what remains, and is expected to fail.

## Closed
[An empty directory now answers for no disk](../empty-directories.md), so nothing rests on recognising a copy. The fix above and its tests are deleted.
`an_empty_directory_does_not_answer_for_the_disk_that_has_the_last_copy` in `crates/sim/tests/scenarios/doubt.rs` is the test.
