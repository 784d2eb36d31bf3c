# W220: a condemned disk that cannot speak for its commits was erased

## How it showed
In the simulator, four disks and the metadata were put back to copies from before a commit, and the other two disks had never had it.
The volume opened without the commit, which is V9. One right disk was then put back, with the only copy that was left.
It was given up with no alarm if it had stopped just after the commit, or if one bit of its identity file was wrong.

## Cause
A condemned disk was kept only for the slices that it [knew to be durable](W111-right-disk-condemned-after-an-old-copy.md).
It learns that after the client does, and writes it down later still. A disk that could not be loaded was taken to hold nothing.

## Fix
**What is whole is read.** Each copy of the orders, the manifest and every frame of the journal has its own checksum, so each is read
apart from the rest (`storage/src/holdings.rs`). A damaged disk thus waits for the other copies, or reports lost commits, as a whole one does.

**The durable point has a second copy.** A disk that had lost its manifest and the end of its journal had nothing left that showed a flushed commit.
So each flush that replaces the manifest then writes the durable point to `ID-manifest-durable` (`storage/src/background/flush.rs`). It is read only for a condemned disk
whose manifest cannot be read. What was once durable stays so, and thus a stale copy can miss a loss but cannot invent one. One that fails its checksum is ignored.
It is only a lower bound, so it never allows anything to be erased. It is written even while the reserve is used up, as its draft fits in the room that the old manifest has just left. An error in writing it does not fail the flush. A failed fsync halts the node, as any does (R1).
The name begins as the manifest's does, so an older build, which ignores the file, still removes it with its disk.

**The orders have an outline.** A disk without its newest `orders` could not tell its epoch from another with the same number, or name the groups of its newest segments.
So a flush also writes the history and each segment's group to `ID-manifest-outline`, if they or the orders' generation have changed since this boot last did.
A condemned disk reads it if it is newer than any whole `orders`. It only adds to what the volume must have before the disk is given up, and never allows anything to be erased.
A history only grows, so a stale outline raises no alarm that whole orders would not.

**Erasing needs proof.** The files go only once the epoch has a cut, the volume's history annuls none of the disk's slices, and another voter
of each of its groups has the last of them. Otherwise they are set aside, with the disk's identity, and `status` says so in the node's line. So
they are if the disk's own history cannot be read, as an epoch's number may have been used twice, or if neither manifest nor journal can.

That raises no alarm of lost commits, and the node starts afresh as before. A power cut that damages a disk often leaves it with a batch that nobody was told of, and
the bytes are the same as if somebody had been. So repair must not wait, and the cluster counts as healthy.

**The doubt is reported.** A note in one node's line was easy to miss, and a large fleet's `status` has no such lines. So `status` now lists files that are set aside among its problems,
without counting them against health, and the alert `DiskSetAside` fires on `ledgerline_storage_set_aside_disks`. Both say that the files may hold commits, and not that any were lost.

**Repair gets its room.** Layers hold only what the disk knew to be durable. So they are removed once the new disk has less room to spare
than they take, if the other copies have that much. The journal, which has everything later, stays.
If no manifest says how far they go, they still make way while the disk's history is the volume's and no later epoch has been claimed.
The writer that made them durable has then seated the successor, and only a later claim could go on without them.

## What remains
- A disk that cannot show how far its layers go, or whose epochs they are of, raises only `DiskSetAside`, and not `CommitsLost`, if they have the last copy of a commit.
  With no loss its readable bytes can be the same, so the stronger alarm would be false at times. For the first, it must have lost the manifest and the end of the journal,
  and the copy of the durable point must be lost too, or be from before the commit. For the second, it must have lost its newest `orders`, and the outline must be lost too, or be from before them.
  No further copy can end this. Whatever is stored can be lost with the rest, and the disk then reads just as one does that never had the commit. Two files that are written at different times must now fail together.
- [Such layers stay](W365-last-copy-erased-for-room.md). On a disk that was over half full repair then waits until someone moves or deletes them.
  Only the manifest says where in a file a layer's directory is, and the blocks' checksums need that, so the layers cannot be asked how far they go.
- A disk that passes its check is not condemned, and drops a batch that a cut annuls, as after any failover. If it was never told that the batch was durable, that is V9's silent case.

## Cost
A condemned disk's whole journal file is read twice, and not only the part in use. A disk that is set aside takes `journal_mb` at least until an operator deletes it, and its alert lasts as long.
The copy of the durable point takes one block of the disk, and two more fsyncs for each flush, after the journal has been freed.
The outline takes about as much as one `orders` file holds, twice that while it is replaced, and two fsyncs at the first flush after a start or new orders.
A disk without its newest `orders` now waits for the other copies of the groups that the outline names.
A damaged disk now also waits until one of the three other copies has what it knew to be durable.

## Test
In `crates/sim/tests/scenarios/disks.rs`: `a_damaged_disk_is_kept_while_no_other_copy_has_its_commits`,
`a_condemned_disk_is_kept_for_a_commit_that_it_does_not_know_to_be_durable`, `only_the_layers_of_a_disk_that_is_set_aside_make_room` and
`a_damaged_disk_is_erased_only_if_what_is_whole_shows_that_the_others_have_it_all`.
`a_disk_without_its_manifest_and_journal_makes_room_for_repair` and `a_disk_without_its_manifest_and_journal_keeps_the_last_copy_of_a_commit` are beside them.
`the_copy_of_the_durable_point_reports_a_loss_that_manifest_and_journal_cannot` fails without that copy, and `a_copy_of_the_durable_point_raises_no_false_alarm_whether_fresh_stale_or_torn` bounds it.
So do `a_loss_that_the_copy_of_the_durable_point_showed_is_not_reported_again_once_acknowledged` and `a_power_cut_while_the_durable_point_is_copied_condemns_nothing`.
The other tests that damage the manifest damage the copy with it.
`the_durable_point_is_copied_while_the_reserve_is_used_up` failed while the copy spared the reserve. `a_disk_without_its_orders_reports_the_loss_of_an_epoch_whose_number_was_used_again` and
`a_newcomer_without_its_newer_orders_reports_the_loss_once_the_volume_opens` fail without the outline, and `an_outline_of_lost_orders_raises_no_false_alarm_after_failovers` bounds it.
The two tests of keeping such a disk's layers now damage the outline too, so that they still reach the case which they were written for.
Four there are expected to fail: `a_disk_without_its_orders_and_their_outline_reports_the_only_copy`, `a_disk_without_its_manifest_makes_room_after_a_failover`, `a_disk_without_its_manifest_and_journal_makes_room_after_a_failover` and
`a_disk_without_its_manifest_and_the_end_of_its_journal_reports_the_only_copy`.
`status_tells_of_a_disk_that_is_set_aside_and_the_cluster_is_healthy` is in `crates/ledgerline/tests/cluster/bad_disks.rs`, and the alert's test is in `deploy/tests/alerts.yml`.

## Review of the copy
Someone who did not write it found no fault. The copy is never above the manifest that was written before it, so it raises no alarm that a whole manifest would not.
A temporary probe checked that, and that no cut annuls the copy, at 5,300 starts of sound disks in the scenarios of rollbacks, rebuilds, snapshots, full disks and the first 200 seeds.
A higher durable point only makes erasing wait for more. The scripts and cluster tests that pick files by the word `manifest` damage all that match; they were read, and not run.

## Review of the outline
Someone who did not write it found no fault. Orders are synced before their generation can reach the outline, so it is used only after they have been damaged.
A temporary probe found it neither ahead of the orders nor at odds with the volume's history at 7,600 starts of sound disks in all the scenarios.
`a_stale_or_torn_outline_raises_no_false_alarm` and `a_power_cut_or_a_full_disk_while_the_outline_is_written_condemns_nothing` were added, and its format was pinned.
A real volume went from the build before it to this one and back, twice. The older build ignored the file, and removed it with a condemned disk.

Of the two older tests, the one of a reused epoch fails if it leaves the outline whole, as it expects a disk that is set aside, and the disk now raises the alarm instead.
With the outline damaged, each still fails once the guards against erasing are taken out. Neither checked any longer that the layers stay if only the orders are damaged, so both of those cases were put back.

An outline whose write is refused leaves its draft until a later flush succeeds. It is about 140 bytes for 8 groups, and grows with the groups and the history.

## Since then
Every disk that is set aside [pages as a possible loss](../set-aside-disks.md), and the two small files are gone. Layers that cannot be bounded still wait for an operator.

## A further attempt
**Still open,** and `a_disk_whose_whole_journal_is_damaged_reports_the_loss_of_its_last_commit` is expected to fail. In it the commit's other three copies and the metadata are put back, and every frame of the last journal is destroyed.
No byte that can still be read depends on whether that commit was made. So `CommitsLost` could be raised only by raising it for every disk with a ruined journal, which stops that node's repair until an operator acknowledges a loss
that almost never happened. `DiskSetAside` was thought to page for that set of disks, and did not if the manifest was whole. [It now does](W3101-ruined-journal-is-erased-with-no-alarm.md), unless the journal has lost only its end.

## The verdict
What remains is now [a stated limit](../stated-limits.md).
