# Storage nodes keep a generation

## The problem
A zone and a node are cut off and replaced, and commits go on. The metadata store is then put back to before that, and the three
replaced nodes return. They agree with the old copy, a spare becomes their fourth, and the volume opens without the later commits
([V2](bugs/V2-old-metadata-opens-the-volume.md)). A clone of the store does the same while the original runs.

The first cure was a *watch*: three replies were believed only if the store had not restarted since a writer confirmed it, or if the claimant had
read it every ten seconds. It is in history up to f064343c (`volume/src/provenance.rs`). We knew that it was the wrong design from how it grew.

- It took some thirty mends, R13 grew to 730 words, and its state was reached through a shared lock from five files. The model check never saw it.
- Four ways to lose commits stayed open: a restore that does not show (V2), clocks that stand still (W192), a successor that shows a withheld commit (W723) and a clone (W579).
- An election in etcd looks like a restore, so it stopped healthy volumes (W142, W502, W506, W730, W725, W577).
- After the loss of a zone with a database node in it, commits waited eleven seconds for a watch to lapse.

The proofs that nothing better was possible all assumed that *every* group is left with three voters. With three nodes in a zone, the groups without the
lost node keep four. Recovery needs three of every group, so any one group's four can stop it.

## The rule
A change of voters, or a growth, is recorded with a new generation and the voters from before it. Every message of the leader carries the generation, and a node stores
it and refuses lower or rival ones. Nothing rests on the new voters alone until **four former voters of some group, and three of every group,** have stored it.
A successor that finds former voters listed collects them again. `protocol/src/trust/generation.rs` has the rule and the argument.

## Options
| Option | Verdict |
|---|---|
| Mend the watch again | No. W192 and W579 cannot be seen from a database node. |
| Four of the changed group's own voters | They are not there after a zone and a node. |
| Four of any group, while commits count both sets and recovery *reads* three of each, until the former voters are dropped | Sound in an abstract model (`spikes/generation-model` in commit `a3a9ae06`: 0 losses in 80,000 random runs), and our starting point. It needs joint quorums in the store, in the cut and in assignments, and dropping group by group. |
| **Four of any group and three of every group** | Chosen. Quorums, the cut and the layout are untouched. |
| A majority of the fleet, or a fixed winner, in a 3 to 3 tie | No; see below. |

Reading the former voters turned out to be needless. The abstract model had no history. In the real system a writer that has committed on the older voters has
taught its cut to four of them, and a node already refuses a leader that lacks one of its cuts. So *fencing* three former voters of every group is enough.

The leader that made a change goes on counting both sets, in memory, until it has its witnesses. A successor simply waits for them, so no joint quorum is stored. Commits do not wait for the
second write, which only unlists the former voters. Our first version held *all* commits back until the witnesses had answered. That was simpler, but on 75 simulated small machines a
change of voters then made a commit take over 15 ms, and one that could not be witnessed stopped reads too.

## The tie
If one node has a copy of every group, the loss of that node and another zone leaves three voters in every group. That is so with two nodes in a zone, or fewer than three groups.
We overlooked at first that it is also so in a zone of three after one of them has been replaced, until the segments have spread again. The other three, with a copy of the store and a spare,
see exactly the same. At most one half may go on unaided, and each half is "a zone and a node lost", so some such loss must wait.

| Way out | Verdict |
|---|---|
| A fixed half wins, or the half with most of the spares | Halves the waits, but that change has three witnesses. The other three and one old disk then open an old copy, which the watch refused. |
| An operator vouches for the store | Our first choice, and wrong for the same reason: the word is true, and commits are lost later. |
| **A fourth voter's disk is known to be lost** | Chosen. Restarting a dead node on an empty folder was already the runbook's remedy, and still needs no command. `declare-lost` says the same of a node that cannot start. |

A lost disk stops older metadata, but has forgotten any rival. Our first draft let it count among the three as well. Then a deposed writer with three voters and one emptied
disk changed seats on a restored store, though its successor had been witnessed by another group. So it counts there only if no voter of its group is silent.

**The cost.** On six nodes, a node under a new name no longer ends the stall by itself. Twelve scenarios of ordinary faults, on six nodes or on one group, now need `declare-lost`.
A group with two copies waits until all its other voters are back or known to be lost, where one used to do, and meanwhile no other group changes voters.

The tie is wider than we first wrote. It arises whenever the lost node is in every group, and in a zone of three that is so from the repair of one node until segments have spread back.
The outside checker's `long-absence` met it on nine nodes, where 0.1.0 had gone on by itself. `status` forecast a wait of seconds there, and now names the node.

**If the disk that stood in as lost runs again,** its machine no longer speaks for it. After `declare-lost` or `adopt` no machine knows, and [that is those commands' contract](restarted-disks.md#the-contract-of-declare-lost-and-adopt).

## Which ties must wait
**A zone with two usable nodes.** Call them a1 and a2. The loss of a1 and zone c leaves a2 and zone b, and the loss of a2 and zone b leaves a1 and zone c. Those share no node, so a partition with a clone of the store
gives both at once, and under any rule one must wait. Let a2 and zone b go on, and only they know. Put a2 back with the store, and zones a and c then see a zone's loss and one reboot, which must open. So both must wait.

**With three in every zone,** any two sets of survivors share a node, so no tie is needed. It is enough that no node be in every group, and an empty group witnesses as well as a full one.
So a seat of an empty group that ends a tie moves ahead of all others. If a tie lasts 2 s and there are fewer than three empty groups, the volume gains a stripe.
That covers volumes of one or two groups, and the time in which segments spread back. It costs that stripe: once, the number of groups may double.

**A short group** held up all others, through the three witnesses of every group. Those are there to find a rival that came before, and a writer's own recovery has done that.
A later rival has fenced three of every group, so it meets any four. A writer's change is therefore witnessed once four former voters of one group have really stored it; a lost disk does not count there.
A successor, and a leader that is still recovering, need the three as before. The short group itself keeps its seats.

The model check passes with this rule in every scope below, and the mutant that gives it to every leader still loses a commit. It also passed with two groups and two leaders, where two disks of either group were put back
(3,027,424 and 2,194,429 states), two were emptied (407,720), or one of each (1,294,773).

## The last timer
A deposed writer is cut off with a zone and a node. The store is put back to a copy that names it, and one of its successor's witnesses is put back too. That disk passes
the writer's check, and gives one group four voters. The watch made such a writer leave its epoch three seconds after the store's return; the generation alone does not stop it.

Without a clock, a writer has to doubt every node that restarts while commits are stalled, and then waits for an operator after ordinary faults. So at first only a leader that
had heard neither storage nor the store for a while did so (`trust/lapse.rs`). If too few voters answered, it gave up its epoch. The first version still recorded its marks
meanwhile, and the recovery that followed took the old disk for a checked one. The scenario found that.

It also waited ten seconds, and then asked for four voters of every group. A second reading found four schedules that this lost, each with the store put back under a deposed writer
that still ran. They are in `sim/tests/scenarios/lapses.rs`.

| Schedule | Why it was lost | Mend |
|---|---|---|
| One old disk, some four seconds after the partition | The successor no longer holds commits back for eleven seconds, so the timer had not run out | Two seconds, which is the soonest that a successor replaces a silent voter |
| One old disk, and the writer was suspended | Its monotonic clock had stood still | A leap of its wall clock counts too |
| Two old disks on six nodes | Four voters allow for one old disk, where R9 allows for two | The leader counts restarted voters with recovery's own table |
| A disk that was once unmounted and stood in as lost, and one old disk | The same. It needed no operator's word | The same |

That still lost commits if the writer's wall clock stood still too, or if it read a clone of the store. [A rule without a clock](restarted-disks.md) has replaced it for every restart that is not proven.

Other attempts found nothing: on nine nodes with 3, 4, 5 and 8 groups, every pair of a zone and a node, lost with the writer, is repaired unaided. So it is with three groups when they are lost up to
40 s apart, or soon after another node has been replaced and has returned. A zone whose third node has been drained is a zone of two, and has the tie.

## The model check
`protocol/tests/model/generations.rs` lets a claim read any value that was ever written, and lets every write land. The shipped code decides what a node refuses, when a
change is witnessed and when recovery has replies enough. Each step reaches one of seven sides of each group, so the search is exhaustive only over those. No scope loses a commit.

| Scope | States | Rules left out, each of which loses a commit |
|---|---|---|
| One group, three leaders | 802,273 | Three witnesses suffice; a successor ignores the former voters |
| Two groups, two leaders | 1,249,018 | Nodes refuse nobody |
| Two groups, three leaders with one change each | 2,716,996 | No nonce; one group's four suffice |
| One group that may become two, two leaders | 126,895 | Growth is not witnessed |
| Two disks may be emptied: one group; two groups | 487,155; 247,262 | |
| Two disks may be put back | 3,233,182 | |

The check of one group's four alone passed with two leaders. It takes a third, which finds the change in a copy.

In the simulator, `fault/clone.rs` gives half of a group a spare and a clone or an old copy of the store. Planted bug 28 lets three witnesses suffice, and `OneHistory` caught it five times in 181 seeds.

The first 11,500 random seeds found four kinds of wait, and no loss.
- 31000764: a change was recorded although a witness's disk took no writes, which held up reads too. A full disk is now counted on only if it has stored its assignment.
- 31000530: a zone and a node were lost before an earlier repair had its witnesses. That wait is forced, since a rival could be on the silent nodes. So the simulator's budget
  of harm now counts a lost disk until its replacement is witnessed, and not merely recorded.
- 32001131, 32001540: a writer lost its links to witnesses just as it recorded a change. It still had four of the new voters, so no replica took over. Replicas now
  read the former voters from the store, and judge a stuck leader by those too.
- 34000055, 34002700: a recovery had its cut from five replies, and then still doubted two rebooted disks as witnesses. Doubt now applies only to a change that was inherited.

## What each part gains
| Part | Gains |
|---|---|
| Four witnesses | V2, W192, W579 |
| A successor collects the witnesses again | W723 |
| The generation on the disk | Refusal by nodes whose own seats never changed, and so by other groups |
| Deleting the watch | W142, W502, W506, W730, W725, the restarts of W577, and the eleven seconds: a zone, a node and a database node now stop commits for under six simulated seconds, failover included |
