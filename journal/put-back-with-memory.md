# The one limit: a storage machine that is put back with its memory

**Problem.** A virtual machine that is loaded from a snapshot with its memory has an old disk, has not booted, and has a local mark that fits. One such machine can lose the last commits if a zone,
a node and the writer are lost too ([V3](bugs/V3-old-disk-in-the-same-boot.md)), and two can if a zone and the writer are ([W150](bugs/W150-one-old-disk-that-fits-its-local-mark.md)).
We had just found our proof about [three old disks](silent-nodes.md) to be wrong, so we tried to break these two as well. They stand.

## The proof
Take six nodes, and let zone c be cut off after commit 9. Nothing is written to the metadata store from then on, as no commit waits for that.

| | First history | Second history |
|---|---|---|
| One machine | a1 is paused. The writer, zone b and a2 are lost. | Commit 10 is acknowledged by zones a and b. The same machines are lost, and a1 is put back to just after commit 9. |
| Two machines | a1 and a2 are paused. The writer and zone b are lost. | Commit 10 is acknowledged by zones a and b. The same machines are lost, and a1 and a2 are put back. |

A machine that is loaded from a snapshot is in just the state of one that was paused when the snapshot was taken. So in each row every survivor, and the store, has the same state and gets the same
messages in both histories, and recovery does the same in both. The first has only a pause, a partition and a loss that P1 covers, and opens. So the second opens, without commit 10.

## Attempts to refute it
| Attempt | Finding |
|---|---|
| Wait for the silent nodes, which mended three old disks | That wait is asked for by doubtful replies, and here none is. Waiting without them makes every loss of a zone and the writer need an operator. |
| **Let the first history wait too:** doubt a node that has been paused, as we doubt one that has rebooted | The promises allow that, so this is the weakest premise. But the pause must be seen. A guest's clock may go on from the snapshot, and then it sees no gap. |
| Have its peers see the pause, by comparing clocks | Zone c knows only that less time has passed on a1 than on itself. A storage node's clock may run at any rate, so the first history can have a slow clock and no pause at all. A bound on drift would still miss a snapshot that is short beside the partition. |
| Record in the store that zone c is behind, before committing without it | The first history records the same, and merely has no commit 10. |
| Have the others remember a1's position | All that heard it after commit 9 are lost. |
| Ask the archive, a replica or a client | The first two lag, or are lost with the writer. Recovery cannot wait for clients. |
| Write each commit to a fifth node, or to the store, before acknowledging it | Without a zone there is no fifth voter. The store would add a round trip to each commit, stop commits whenever it is down, and can be put back as well. The commit would still be gone, and only the loss be known. |
| Read something that a snapshot does not restore | This does break the proof. A node reads the hypervisor's counter of snapshots where there is one, and is then doubtful. Few hypervisors offer it. |

So a rule can see some of these restores, with help from a hypervisor or a trusted clock, and none can see them all.

## A second reader's attempts
A model that had not written the proof tried again. It stands, for these reasons.

In the first row no copy of commit 10 is left: three are lost, and the fourth is put back. No rule can keep it, and the most that one could do is to stay closed. In the second row zone b may be only silent, so waiting would keep it.
Either way the rule must also wait in the first history.

| Attempt | Finding |
|---|---|
| P1 says that commits survive, and not that the volume opens unaided. So always wait for five or six replies. | This is sound, and is the only way out that we found. Every failover while a zone is away would then need `vouch`, a word about snapshots that the operator would give by habit. |
| Wait only if the replies rest on one zone, because the other was behind | Nothing shows that zone c is behind: all the replies end at commit 9, as in an idle cluster. |
| Have the store record that a commit *was made* without zone c, before the first such is acknowledged | That catches a snapshot from before commit 10. Take one from after it, and commit 11 is lost instead. |
| Wait if zone c lost the writer earlier than a1 did | The snapshot can be from the moment of the partition, and both then last heard the same round. |
| Have a1 keep a connection or a counter with zone c or the store, which a restore breaks | The partition that keeps commit 10 from zone c keeps these from moving on too. |
| Draw fresh randomness from the processor, which no snapshot holds | It differs after a restore, but only the lost nodes saw what was drawn before. |

The proof did hide a third case, which is mended: one machine that is put back with its memory and whose process restarts, beside one ordinary old disk. Those two now need five replies.

## How narrow it is
The commit must be younger than the recorded marks, which are about a second old while the store works. No replier and no claimant may have heard that it was durable. In a fleet of more than six nodes the
others hear that within about 50 ms, and no cut is made below it. And every other copy must be lost or silent.

W150 had a second form, in which a disk ran on another machine and was then put back, with the metadata, on the first. That now takes an [`adopt`](adopt.md), so it is the return of a disk
that an operator has replaced.

## Tests
These are expected to fail, and show the limit: `the_last_commit_outlives_a_machine_that_is_put_back_while_its_other_copies_are_replaced` in `protocol/tests/rules/resuming.rs`,
`two_old_disks_that_fit_their_local_marks_lose_no_commit` in `rules/doubting.rs`, and its twin in `sim/tests/scenarios/hypervisors.rs`.
