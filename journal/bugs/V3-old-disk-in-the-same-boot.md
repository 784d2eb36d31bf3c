# V3: one old disk voted, if its boot's number had not risen

## How it showed
A virtual machine was put back to a snapshot that included its memory. Or a node was started on an old disk while the metadata was an
old copy too, so that it drew a boot number which had been used before. With two other nodes behind, recovery lost 50 of 51 rows.
The marks were current, and there was no alarm.

## Cause
The holder compared a node's position with its mark only when the boot's number had risen. Otherwise it took the boot for checked.

## Fix
All that a node says in an epoch it says after the claim read the marks. So any report or acknowledgment from below that mark
now condemns the disk, in any boot. Under a live writer, an acknowledgment with a round that is new from that node was made after all
its earlier ones, and condemns the disk if its position is lower.

Two kinds of old disk still pass those checks. One is a machine that is put back by less than its mark's age while the writer is lost
as well. The other has written as many frames as it lost before any holder hears from it, since a position is only a count.

But a cut that such a disk has made too low needs a fourth copy, and that node has the commits. So acknowledgments now carry the durable
point that the node was told. If one of them, or a late report, names a point above the cut, recovery fences afresh and makes no cut below it.

The fourth copy may also hold a commit without having been told that it is durable. So a copy now counts towards the cut only once its
node has reported, and recovery goes on asking for reports while it copies. A late report takes the cut on over the whole batches that it
adds (`extend_cut`). Four reports of every group thus go into each cut. They meet a commit's four copies in two, and only one of those was put
back. This holds for a group without slices too, as the commit may have been its first.

The writer also records its durable point with the marks (R17). So a commit that is older than the marks is safe, however far an old disk
has grown past its own.

## What remains, and why
The fourth copy can be a newcomer, whose report says nothing. That takes a group in which all three other holders of the commit are silent, and
one of them has been replaced. Take two worlds. In the first, commit 10 is never written, and the writer, zone b and node a2 are lost. In the second,
commit 10 is on zones a and b, the same machines are lost, and a1 is put back with its memory to just after commit 9. The metadata, zone c and
every byte of a1 are the same in both. P1 requires the first to open by itself, so the second opens too, without commit 10.

That holds for any rule, and not only for ours. Let zone c be cut off, in both worlds, from just after commit 9 until the machines are lost, and let a1 be suspended for that
same time in the first. Let commit 10 fall between two writes to the metadata store, which no commit waits for. Every process that then runs has had the same inputs in both
worlds, so it does the same. Each further witness that we could think of is among those inputs:

| Witness | Why it says the same |
|---|---|
| Peers that remember a1's position | Those that heard it after commit 9 are lost. Had a commit to wait for a fifth node, it would stop without a zone. |
| A replica, or the client | The replicas that saw commit 10 are lost or cut off, and recovery cannot wait for clients. |
| a1's clock, and its broken connections | A suspended machine wakes to the same, whether its clock stood still or was stepped. P6 lets a pause cost only time. |
| A counter in a1's memory, on another disk of a1, or in its virtual TPM | It is in the snapshot. |

The argument fails only if a1 can read something that the snapshot does not restore, such as a hypervisor's generation id. That exists only on some platforms.
It is used where it does, as [the next section](#where-the-hypervisor-tells) says, and the bug stays open everywhere else.

Asking for four of the *old* voters would close it, and would make every loss of a zone and a node wait for an operator. Otherwise each commit
would have to be written to a place that cannot be put back, or the hypervisor would have to tell the guest. A commit that a replier, the metadata or the
claimant knows to be durable is not lost even here.

## Where the hypervisor tells
**None of this was tried on a hypervisor.** The facts are from Linux's drivers, the VMClock specification (UAPI.13) and Firecracker's source.

| Source | What a process can see | Used |
|---|---|---|
| The ACPI VM generation id | Linux only reseeds its random numbers with it, and no file shows it. | No |
| The uevent `NEW_VMGENID` | It was in Linux 6.8, and was reverted in 6.9. It follows an interrupt, so a reply could go out first. | No |
| The kernel's `boot_id` | It is in the snapshot. | No |
| VMClock's disruption marker | It changes at every live migration too, so routine work on hosts would restart nodes. | No |
| VMClock's generation counter | The hypervisor changes it before the machine runs again, and `/dev/vmclock0` reads it from the shared page. The device is root's unless a udev rule says otherwise. | Yes |

The specification that we read gives the counter's flag as bit 7 and its offset as 0x64, which overlaps the field before it. Linux's header has bit 8 and 0x68, and we follow that.
A device with another magic or version, or without the flag, has no counter, and nor has one that cannot be read.

A node reads the counter before its boot has a number. It reads it again whenever its journal's task wakes, so that it does not add frames that would hide lost ones, and before each report or
acknowledgment. A machine that was saved in the middle of a turn still finishes that turn's writes, and no test needs the reading on waking. A change ends the boot without an answer. The next is doubtful, as after a reboot, so in the second world above recovery waits for a fourth reply. No message or format on disk changes.
Where there is a counter the local mark gains eight bytes, and an earlier build ignores such a mark.

The machine may be saved between that last reading and the reply. But the request had arrived by then, and any fence was stored. So the reply was true when the snapshot was taken, and is
one that the network might have delayed. A request that arrives after the load gets a report or an acknowledgment only after a reading that follows the load. If that reading fails, the reply goes out as it would without a counter.

A counter that changes for no reason costs what a reboot does: a catch-up under a live writer, and otherwise one or two more replies, or `vouch`. No disk is condemned for it.
It costs more for a disk that was found below its local mark since the machine last rebooted. The node cannot tell that a writer has checked it since, so it has no vote until the next check.
In the simulator, with one such disk, one node away and every counter changed, recovery waited where it opened after a reboot. A counter that never stopped changing would keep its node starting again.
The process's random numbers are in the snapshot, so two loads of one snapshot against the same old metadata may draw the same number for their boots, which two reboots would not.
Where there is a counter, each turn of the journal's task makes two more system calls.

The tests are in `crates/sim/tests/scenarios/hypervisors.rs`. The simulator cannot copy a running process, so `a_running_node_from_a_snapshot_is_not_one_of_only_three_that_make_a_cut`
suspends one, which the survivors cannot tell from the second world, and changes its counter. Before this change the volume opened. Real processes were run with a file in the device's place.

## Cost
`Ack` is positional and gains a field of a few bytes, which needs a new wire version.

Recovery keeps more of the batches that were in flight, and has to copy them. A group without slices now needs four live voters before the volume
opens, like any other, where three used to do.

## Test
`crates/protocol/tests/rules/resuming.rs` has a test for each rule. Its last test shows what remains, and is expected to fail.
`a_cut_waits_for_the_report_of_its_fourth_copy_and_takes_in_what_that_has` in `recovering.rs` has the group without slices.

## Since then
This is the [one stated limit](../put-back-with-memory.md), where further attempts on its proof are recorded.
A second reader has [tried to refute it](../put-back-with-memory.md#a-second-readers-attempts), and it stands: the commit has no copy left, and to stay closed is to need an operator whenever a zone, a node and the writer are lost.

## The verdict
What remains is now [a stated limit](../stated-limits.md).
