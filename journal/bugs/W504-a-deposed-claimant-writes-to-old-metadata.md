# W504: a deposed claimant writes to an old copy of the metadata

## How it showed
Seed 15006355 failed `OneHistory: a cut was taken back`. A node claimed epoch 2 and was paused. Another claimed epoch 3 and recorded its cut. A fault then swapped the
store for a copy from between the two claims. The first node woke, sent a write to the store, and left its epoch 0.3 ms later, when a storage node told it of epoch 3.

## Cause
In that seed the referee was wrong. The write had the epoch, cuts and layout that the copy already had, and the node had seen nothing later, so R13 did not forbid it.
The referee tells the store's latest value by its version. Versions rise by random steps, and this write's came out above that of the real store, which had lost nothing.

A neighbouring case, found by script, is the system's fault. If the claimant is paused just before it records its *cut*, the cut lands on the copy, whose list of cuts then forks from the
volume's. Nodes take any fork for lost commits. So database nodes that have taken up the copy's list and then meet the true one stop with `ACKNOWLEDGED COMMITS WERE LOST`, and storage nodes report a loss: those with the later commits
if they start on the copy, and those that heard only the claimant once the current store is back.

The claimant calls itself the writer, but commits nothing, since four copies have its successor's epoch. This was tried with two nodes that heard only the claimant, with spare nodes, and with restarts of the
database nodes, of storage and of everything. The volume never opened for commits on the copy. With the current store back, a restart, and `acknowledge-loss` for the nodes that still reported, it had every commit and six copies.
But `acknowledge-loss` on the copy would erase disks that hold the commits.

## Fix
The fault tells the referee where the copy stands. The referee passes over a value only if it has just that epoch, number of cuts and layout version, and the store has gone on from its cuts to a later epoch.
[W724](W724-a-deposed-writer-changed-the-layout-of-an-old-copy.md) added later layouts with the same voters. A claim, a cut or any other layout on the copy is judged as before, so a seed may yet meet the neighbouring case. Nothing is drawn and nobody waits, so no seed's timing changes.

The false alarm was [mended later](#the-false-alarm). The claimant cannot know that the copy is old, as its write may be on its way before the restore.

## The fix that was undone
A storage node that started on a fork took it for old metadata, and not for a loss, if the store's epoch was below its own and no durable point past the fork's cut was recorded. That ended the alarm in the script.
But a volume that has really opened without commits, and is still idle, looks just the same to that node, which then reported no loss. A true alarm matters more than a false one, so the fix was undone.
It also left the database nodes, and the nodes that heard only the claimant, as they were. A cure would have to ask other copies whether the fork ever had four.

## Cost
None.

## Test
That seed, in `crates/sim/seeds-that-failed.txt`. `a_deposed_claimants_cut_on_old_metadata_raises_no_alarm`, in `crates/sim/tests/scenarios/rollback.rs`, shows the false alarm.
`a_returning_zone_reports_its_loss_to_an_idle_volume_of_an_earlier_epoch` fails with the fix that was undone.

## A claim on the copy
Seed 9300492, of edition 6, fails with the same words at e90ff1c1. The store is swapped for a copy from between the claim and the cut of epoch 3, and a replica claims epoch 4 on it 30 ms later.
We first blamed the replica, since its page reads already carried the third cut. The trace clears it. It read the true store at 3.367 s, 20 ms before the cut was recorded, and then sent nothing until 3.549 s.
Its conditional write left before it heard of the cut, and the copy had just the version that it had read. So this is the neighbouring case above, with a claim in place of a cut.
With a referee that passes over shorter histories, the claimant never becomes the writer, and the seed passes every other check, so it loses no commit. That referee was not kept.

**No node can avoid that write.** Take a second run in which the cut of epoch 3 is never sent, as its leader dies, and the store is not touched. Until its write leaves, the replica gets the same messages in both runs.
In the second it must claim, or there is no failover. The copy is byte for byte that run's store, so it must accept. The same holds for a cut, with a run in which there is no successor.

So the referee now tracks what the store has shown each process. It passes over a claim of the copy's next epoch only if the claimant began before the missing cut, and had not been shown it when its last read began.
It passes over a cut only if it is that of the copy's own leader, who is deposed. A cut by the new claimant, a second claim, or a change of voters fails as before.
The seed passed with that change alone. `claim_on_an_old_copy` plays both sides.

## The false alarm
A fork shows only that a cut was recorded, and not that it ever served. The store now says which: `is_cut_unconfirmed` is set with each cut, and cleared with the next marks after four voters have confirmed its epoch.
A deposed claimant gets no confirmation. That is the condition which the undone fix lacked.

| Who meets the fork | Now |
|---|---|
| A storage node with a cut of a later epoch, on a store whose only other cut is unconfirmed | Reports old metadata, and waits. If that cut is confirmed, or the store goes on, it reports the loss as before, up to two seconds later. |
| A database node in that position | Ignores the store's value. |
| A storage node that has the abandoned cut, and was told of no durable batch after it | Is condemned, and repaired. |
| A database node in that position | Stops, without speaking of a loss. |

We did not have a node ask its peers, as they may all be restarting. A key of its own would not be atomic with the cut, which is what [W502](W502-W503-a-confirmation-lands-late.md) came from.

**What is left.** A disk that also holds batches of the deposed claimant is set aside, with that alarm, like any condemned disk whose last batches were annulled: it cannot know that nobody acknowledged them.
