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

## The referee's fix
The fault tells the referee where the copy stands. The referee passes over a value only if it has just that epoch, number of cuts and layout version, and the store has gone on from its cuts to a later epoch.
[W724](W724-a-deposed-writer-changed-the-layout-of-an-old-copy.md) added later layouts with the same voters. A claim, a cut or any other layout on the copy is judged as before, so a seed may yet meet the neighbouring case. Nothing is drawn and nobody waits, so no seed's timing changes.

The claimant cannot know that the copy is old, as its write may be on its way before the restore.

## The fix that was undone
A storage node that started on a fork took it for old metadata, and not for a loss, if the store's epoch was below its own and no durable point past the fork's cut was recorded. That ended the alarm in the script.
But a volume that has really opened without commits, and is still idle, looks just the same to that node, which then reported no loss. A true alarm matters more than a false one, so the fix was undone.
It also left the database nodes, and the nodes that heard only the claimant, as they were. A cure would have to ask other copies whether the fork ever had four.

## The false alarm's fix
A model that audited the known issues pointed out that the alarm's remedy destroys data. Three things were wrong, and [another attempt](../left-out-of-0.2.0.md) had mended only the first.
That one added a flag to the store, and reported no loss until a writer had cleared it. A node of 0.2.0 could not have read that flag either.

| Mistake | Now |
|---|---|
| Any fork was a loss. | If the fork is the store's last cut, of a lower epoch than the node's own, and no commit is recorded after it, the node asks the voters (`protocol/src/trust/dispute.rs`). Four of a group with that cut show a loss. Four of some group and three of every group with another show old metadata, since the cut can then be confirmed nowhere. A node that does not listen gives its word in its registration, so the whole fleet may be restarting. Replicas apply the same rule. |
| An acknowledgment was enough to erase a disk. | A disputed loss must first be shown by those four voters. |
| A verdict outlived the metadata behind it. A waiting node copied its report into the current store when that came back, and one that had been acknowledged erased its disk as soon as its sound peers answered. | Each look reads the store again, and so does the last check before the disk goes. If the cut is gone, the report is withdrawn and the disk is judged anew. |

Without proof either way the node reports the loss, as before, and `status` says that the metadata may only be old. A node that starts alone sees just what the witness of a real loss does,
so that alarm cannot be avoided without delaying a true one. It erases nothing, and ends when a fourth voter starts or the current store is back.

**The other side of the fork.** A node that missed the successor's cut takes up the abandoned one if it starts on the copy.
- A storage node stayed out of the volume for good, as the copy had once refuted the true cut. It now asks the store again after 20 s.
- A disk that has the abandoned cut, and neither holds nor was told of a batch of its epoch, is condemned and repaired. Its files are set aside under `DiskSetAside`, since it cannot know that no other disk had such a batch.
  A database node in that position stops without speaking of a loss.
- A disk that does hold such a batch still reports a loss, as the batch may have been acknowledged. If it was not, `acknowledge-loss` erases nothing that the volume lacks.

## Cost
No format changes. Every report follows one more read of the store. A disputed one, on a volume that has recorded no commit since the loss, also waits for the voters' answers, or for half a second
if they are silent. A replica in that position stops half a second later. Such a loss cannot be acknowledged away while fewer than four voters of every group answer.
A stray leader of another history can make a storage node examine its disk every 20 s, and not just once.

## Test
Seed 15006355, in `crates/sim/seeds-that-failed.txt`, for the referee. The seven scenarios of `crates/sim/tests/scenarios/abandoned_cuts.rs` each failed before the fix.
It was also tried once on real processes, with the claim and the cut written into etcd by a script. With 0.2.0 all six nodes reported a loss, and the cluster did not recover on the current store.
Now only the node that started alone did so, an acknowledgment erased nothing, and the cluster came back with its rows.
`a_returning_zone_reports_its_loss_to_an_idle_volume_of_an_earlier_epoch` fails with the fix that was undone. It now demands the report within 0.2 s, and not 5, and that an acknowledgment frees the nodes.

## A claim on the copy (open)
Seed 9300492, of edition 6, fails with the same words at e90ff1c1. The store is swapped for a copy from between the claim and the cut of epoch 3, and a replica claims epoch 4 on it 30 ms later.
We first blamed the replica, since its page reads already carried the third cut. The trace clears it. It read the true store at 3.367 s, 20 ms before the cut was recorded, and then sent nothing until 3.549 s.
Its conditional write left before it heard of the cut, and the copy had just the version that it had read. So this is the neighbouring case above, with a claim in place of a cut.
With a referee that passes over shorter histories, the claimant never becomes the writer, and the seed passes every other check, so it loses no commit. That referee was not kept.
[The tests now replay it](../stricter-simulator.md), and it was a fault of the referee (N142).
