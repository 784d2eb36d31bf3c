# Silent nodes: when recovery waits for the sixth

**Problem.** After a power cut every disk has restarted unseen, and recovery went on with five replies. Five replies include three copies of a
commit. If those three had been put back to old copies, the volume opened without the commit, although the sixth node still had it
([V9](bugs/V9-two-old-disks-lose-commits.md)). `three_old_disks_lose_no_commit` in the model check finds that in under a second.

**Our wrong guess.** [Old disks](old-disks.md) argued that this could not be mended, since the replies are those of a power cut that kills one disk, and that
must open unaided. The argument takes a dead disk and a silent node for one case. A node whose disk has died starts on an empty one, and says so. All four copies
are then destroyed, and waiting gains nothing. A silent node may still have the commit.

## The rule
With three or more doubtful replies, a group waits for every voter that is silent. A voter is not silent if it has replied, if its disk is condemned, or if its node
has started on another disk. It is one condition in `protocol/src/trust/votes.rs`. A replica that reaches all six takes over from a claimant that does not.

So no acknowledged commit is lost while one disk that acknowledged it still has it. `rules/doubting.rs` checks that sentence over all 117,649 ways to give six nodes one of seven fates.

| Option | Three old disks, sixth silent | Power cut, one disk emptied | Power cut, one machine stays off |
|---|---|---|---|
| Five replies, as before | **Loses the commit** | Opens | Opens |
| Six votes (tried earlier) | Waits | **Needs `vouch`** | Needs `vouch` |
| A longer grace | Loses it to a longer silence | Opens | Opens |
| Five votes and no silent node (built) | Waits, and keeps it | Opens | Needs `vouch` |

## What it costs
If the writer is lost and one node stays off, these now need that node or an operator: a power cut, two zones that reboot, a zone and one more machine that reboot,
and containers without a lasting `/dev/shm` that all restart. One zone's reboot does not, and nor does a rolling restart under a live writer.

If each machine fails to return from a total power cut with a chance of 0.5%, the share of such cuts that need `vouch` is as follows. This is arithmetic, for 400 groups.

| Storage nodes | 6 | 24 | 100 | 1,000 |
|---|---|---|---|---|
| Before: two in one group stay off | 0.04% | at most 0.7% | at most 9% | about 14% |
| Now: any stays off | 3% | 11% | 39% | 99% |

A node whose own disk is damaged, and which knows of commits that the others lack, keeps its disk and does not answer. Recovery now waits for it too, where it used to open without them.

**What it does not save.** A sixth node that starts with its volume unmounted answers as empty, and that counts as replacing its disk. The shipped unit has `RequiresMountsFor`
against it. An empty folder on another machine does not count until [`adopt`](adopt.md).

## Padding: modelled, and not built
A word that is needed after every power cut protects little, so we looked for a way to open large fleets unaided. A batch that was acknowledged has a slice in every group
that it touches. Pad each batch with empty slices to at least *W* groups. If the batch after the cut lacks more slices than the groups with a silent node could hide, counting *W* if
no header shows, then it was never acknowledged, and recovery may go on.

`model/padding.rs` puts every fate of a group to the shipped `Recovery`, and combines the outcomes over four groups, for every shape of batch and every choice of padding to three groups.

| Rule, over 18,125 schedules | Loses a batch whose records all survive | Loses one that the old rule keeps |
|---|---|---|
| Ignore silence, as before | 3,445 | |
| Wait (built) | 0 | 0 |
| Pad | 972 | **600** |

Padding is safe on its own terms: it loses no batch whose slices all survive, the empty ones included. But a batch is kept only whole, so each empty slice is one more way
to lose it. Let the copies of some idle group go back unseen. Before, that cost nothing. With padding it cuts every commit that was padded into that group, and all that follow. One
machine that is [put back with its memory](put-back-with-memory.md) has that effect too, when a zone and a node are lost. The counts are of cases and say nothing of likelihood, and
under heavy load no group is idle. But we had resolved that no schedule which the old rules saved may be lost, and to prefer a command to a guess. Padding also makes a commit wait for groups
that it does not touch.

These were argued, and not modelled:

| Variant | Finding |
|---|---|
| Pad only into two fixed groups, and open if either has no silent node | Two slices instead of 32, and it works from twelve nodes up. It has the same flaw. |
| Judge by the header alone, with no padding | It loses nothing, but helps only if the writer died in the middle of sending a batch. |
| Acknowledge a narrow batch only once other nodes have synced its durable point | It loses nothing new, and adds a round trip and an fsync to each commit under light load. |
| Send a narrow batch's header alone to a dozen more nodes, and wait for their fsyncs, but never count it as a slice | It loses nothing new and adds no round trip. It needs a new kind of journal entry and a new condition for a commit. [It has since been modelled](#headers-modelled-and-not-built). |

None keeps the sentence above whole. Take a power cut after which one machine stays off. Now take a last commit that touched one of that machine's groups alone, and put back every other disk
in the fleet. Recovery reads the same in both, so a rule that opens the first loses a commit that the silent disk has. Each variant only makes that take more old disks.

## Headers: modelled, and not built
`model/padding.rs` now has the last variant too. The added groups get only the header, and recovery goes on if the groups with a silent node could not hide all that the next batch lacks.

| Rule, over the same 18,125 schedules | Loses a batch whose records all survive | Loses one that ignoring silence keeps |
|---|---|---|
| Wait (built) | 0 | 0 |
| Send headers | **180** | 0 |

The disks that had the header are put back with those that had the slice. A restore of the whole fleet from device snapshots, with one machine left off, does just that.
The failure model promises that commit, so the rule would buy availability with safety. Nor would it help on six nodes, where every group has the silent one.

## A restore needs no word
A restore goes on without stragglers, but its disks had no marks, so all were doubtful, and the new wait kept the volume closed. A boot from before the volume exists
can have lost no commit. So the restore now records the boots that have finished as checked (`protocol/src/origin.rs`). A new, empty volume still waits for a node that dies between its
registration and the first cut.

## Tests
`three_old_disks_lose_no_commit_after_a_power_cut` and its neighbours in `sim/tests/scenarios/doubt.rs`; the fault `put_back_three_disks` in the random schedules, with the planted bug
`40-open-without-a-silent-node`; and `old-disks-three` and `power-cut-silent-node` in `checks/promises`.

Five older scenarios stood for a dead disk by a node that stayed off. They now empty its disk, and the node that stays off has tests of its own, which demand the wait.
