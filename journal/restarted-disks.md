# Restarts under a writer, and disks that return

**Decision.** A leader doubts every voter that restarts without proof, with no clock. A machine revokes a disk's proof when anything else takes over there.
A false `declare-lost` or `adopt` cannot be detected, and is those commands' contract.

[The generation](generation.md) had left two ways to lose commits that 0.1.0 had mostly refused. Each had a scenario that was expected to fail.

## A deposed writer meets an old disk
A writer is cut off with a zone and a node, and a successor commits. One of the successor's witnesses is put back, and reads the old epoch from an old copy or a clone of the store. It has all that the
deposed writer knows of, and is its fourth voter. A timer caught that, unless the writer's clocks had stood still or the clone had answered it throughout. Such a writer sees just what it would if a zone and
a node were lost as another machine rebooted. So both must wait, or neither.

| A leader doubts | Old disk, with stopped clocks or a cloned store | A same-id clone served the successor, and the original's process restarts | Ordinary restart of a process on three copies | Ordinary reboot on three copies |
|---|---|---|---|---|
| Any restart after two seconds out of touch, as before | **Lost** | Saved | Goes on | Goes on |
| Any reboot (48ba10f6) | Saved | **Lost** | Goes on | `vouch` |
| Any restart (9a91fd62) | Saved | Saved | `vouch` | `vouch` |
| **Any reboot, and any restart after two seconds out of touch** | Saved | Saved if a clock shows the lapse | Goes on | `vouch` |

The doubt ends by itself once a later round is echoed by four other voters of some group, or by the votes that a recovery would need of every group (`trust/restarts.rs`). In a healthy fleet that is one round trip.

The third row is simplest, but asks for an operator after a mere kill. What it alone saves is a node that goes back to an older disk *and* an older memory, which is [the one limit](put-back-with-memory.md):
pause the original instead of restarting it, and every row loses. The timer stays, as 0.1.0 refused that schedule, and it only adds doubt. 0.1.0 also heeded the storage nodes' clocks, so with such a clone and only
the writer's clocks stopped, it may refuse where we do not.

**The cost.** Unless some group has four other voters, `vouch` or a returning node is needed after one reboot while a zone and a node are out, two together while a zone is, and three of a group while a node is.
A container without a lasting `/dev/shm` reboots at each restart. Two scenarios set their scene with three reboots while two nodes are off, and now vouch.
Of seeds 0 to 999, 187 needed `vouch` before all the changes of this entry, and 189 after.

### What a second reader found
| Schedule | Mend |
|---|---|
| The writer has recorded new voters, and four of those end the doubt. A successor on an older copy had fenced only former ones. | Until the change is witnessed, the former voters must suffice too. |
| A successor fences one node, which is put back. Three others, not yet fenced, end the writer's doubt, and it commits. The successor then cuts from the stale report. | An echo leaves no trace, so the successor must look again. Once four of some group are fenced, its reporters echo a round, or it fences afresh (`trust/fence.rs`). That adds a round trip to a recovery, and it fenced afresh in 14 of 1,000 seeds. |
| For up to a second after a doubt ended, the recorded marks still called the boot unchecked. | They are recorded at once. |

## A replaced disk returns
On six nodes the fourth witness of a repair may be a disk that is taken for lost. If it returns as proven, with old metadata and one more old or empty disk, the volume opens without the later commits.

We believed that a node which starts on an empty folder always revoked the old disk's local mark. In the simulator it did. A real mark is named by its folder's path and locked by its process, so an empty folder
at another path revoked nothing, and nor did one beside a process that was paused or cut off.

| Option | Verdict |
|---|---|
| Demand a further real witness | There is none on six nodes, so an emptied node would need an operator. |
| An empty folder at a new path or address waits for `adopt` | A command for an ordinary repair. |
| The machine remembers the last start under each *name* | Two copies of a cluster on one machine would take the name from each other for ever. |
| **The machine remembers each *disk's* latest boot, in a memo that all its folders share** | Chosen. |

A mark counts only if that memo names its boot. A start on another disk, and a condemnation, clear the memo before the metadata hears of them, and a copy that starts in another folder overwrites it.
A running process reads it before each answer to the leader, and starts again as after a reboot if it is cleared. That is one more system call for each fsync. A missing memo counts as cleared, since our first version, which believed it, forgot a revocation after a week. The memo is one user's, in one `/dev/shm`. Marks of 0.1.0 have no such memo, so the upgrade counts as a power cut.

The model check then found the converse. A node starts once on an empty folder, its disk returns, and the writer checks it. A successor on a copy of the store from that moment still takes the disk for lost,
though it is proven again. So a replaced disk stands in only if the disk that replaced it answers. If that one is dead too, it takes `declare-lost`.

## The contract of `declare-lost` and `adopt`
Take six nodes, and a copy of the store from after commit 9. In both histories b2 and zone c are then cut off for a while.

| First history | Second history |
|---|---|
| The writer and zone a are lost. b1 reboots, or is emptied. The store restarts. | c1 is declared lost, or its name is adopted by an empty machine. Zone a and b1 witness new voters, which make commit 10. The writer, zone a and the new nodes are lost. b1 is put back, or emptied. The store is put back. |

The command was written only to the store, and the change only to nodes that are now silent or have forgotten it. No message reached c1's machine. So the store and all four survivors hold the same bytes in both.
The first is the writer, a zone and one node, which P1 and P6 cover, and it opens. So the second opens, without commit 10.

0.1.0 refused the second by refusing the first as well whenever the store had restarted, which stopped healthy volumes after an election in etcd, and missed a clone. The one fact that differs is known to
the operator: c1 was not lost. The commands' help now says what a false word costs. If c1's machine has rebooted, it is refused all the same, and a witness that returns reports the loss.

## The model check
`protocol/tests/model/rivals.rs` runs two whole `Leader`s, each on its own copy of the store, since most faults of this entry lay in how the rules were joined. In one step a leader reaches a chosen
set of nodes for eight seconds, and its clock stands still otherwise. Two disks come back at any step, and the shipped `first_mark` judges them. There is one group, and the search is exhaustive only over
two or three steps of each leader, and at most five sets.

| Scope | States | Rules left out, each of which loses a commit |
|---|---|---|
| Two old disks: a writer that still runs; a new claimant | 74,435; 66,092 | Restarts are not doubted; by hand, reporters need not echo |
| A copy of the folder has served the successor | 13,760 | Folders share no memo |
| The writer has just recorded new voters | 1,729 | Restarts are not doubted; by hand, the new voters suffice |
| An empty folder has stood in: a writer; a new claimant | 24,916; 16,803 | Folders share no memo; by hand, the new disk need not answer |

The check found one more loss. A disk "answers" for a second by the leader's clock, so a successor that was suspended with its clock, just after it had heard the empty folder, still took the returned disk for lost.
The new disk must now store the generation, as a witness does. That comes after the fence, so the old writer can no longer find four voters to end its doubt of the returned disk.

That mend alone changed nothing, and the same counterexample led to two more faults. A replaced disk left the layout with its last seat, and a witness that was not in the layout counted as lost with no
evidence at all. Former voters now stay until the change is witnessed. And the leader moved its count of witnesses out of itself while it judged them, so every change looked settled and its own.
A rebooted disk therefore always counted as proven, even for an inherited change. The earlier model had called the rule directly, and so could not see that.

Our first story of a stale report had one old disk, and needed seven nodes. In one group it takes two, as the fourth report extends the cut.
Another 24,000 random walks, on six and nine nodes, found nothing. They missed the returning disk too, so they were not kept.

## Tests
`sim/tests/scenarios/restarts.rs` has the ordinary faults. Eight of its nine scenarios need no operator, as before these rules, and the ninth demands the new wait. The losses are in `lapses.rs`, and the two scenarios of a false word in `generations.rs`.
