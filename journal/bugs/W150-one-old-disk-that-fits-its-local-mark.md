# W150: one old disk that fitted its local mark could lose a commit

## How it showed
In the model of restarts, and in the rules' tests. A disk ran on another machine for a while, and was then put back, with the metadata, on the first machine, which had
stayed up. Or a virtual machine was put back with its memory, and its process then restarted. Either way the local mark was as old as the disk. With two nodes that had missed a
commit, that disk made a cut without it. Before there were local marks, any restart had called for a fourth reply.

## Cause
A disk that fitted its local mark counted as one that a writer had checked. But the mark speaks only of one machine's memory, and only the metadata shows a stay elsewhere.

## Fix
Such a disk is now `Trust::Restarted`. A group with any of them needs four replies, as it did before local marks, so one of them may be old. They still do not add up to a fifth, which is what local
marks are for. `vouch` clears them.

Two old disks, of which one or both fit their marks, can still lose a commit, as any two could before. Every machine that answers, and the metadata, then holds just what it would if all processes
had been killed while a zone was away. The machine that the disk stayed on cannot tell the first one, whose process is not running. To wait in the one case is to need an operator in the other.

In full: in both histories zone c is cut off, and the processes of a1 and a2 are then killed. In the first, nothing more is committed, and zone b, the writer and the
store's process are killed too. In the second, clones of a1 and a2 run on other machines and commit with zone b, and are switched off with it; the metadata is put back to
before they started. Zone a's folders and memory, zone c and the metadata have then had the same inputs. The first history has only kills, so it must open, and so the second does.

The folder's fingerprint ([O1](O1-copy-erases-the-original.md)) makes a stay elsewhere need a clone or an operator's word, but the first machine's folder is untouched, so it shows nothing
there. Asking for a fifth reply whenever the store has restarted unseen would stop the second history, and the first too. A local mark for the store would not help if its machine
is put back with its memory, and etcd keeps none.

## Where the hypervisor tells
A node that can read its hypervisor's counter of snapshots ([V3](V3-old-disk-in-the-same-boot.md#where-the-hypervisor-tells)) keeps the value in the same file as its local mark. A mark from under another value
clears no doubt, and the boot's number is drawn as after a reboot. So two machines that are put back with their memory are two doubtful disks, and need a fifth reply. The mark is not simply
dropped, as it may show that the disk is old, and dropping it would give that disk a vote.

At first the value had a file of its own, which was written only at the start of a boot. After a week the next boot swept that away as abandoned, just before reading it, and believed the
snapshot's mark. Real processes showed that once the file's time was set back, and `two_machines_that_are_put_back_after_a_week_of_running_lose_no_commit` lost a commit.
One failed read at the start also left a whole boot unwatched. It is now watched against the mark's value (`a_counter_that_could_not_be_read_at_the_start_is_still_watched`).

That was not tried on a hypervisor. It does nothing without a counter, or for a disk that ran on another machine, since the first machine is then never loaded from a snapshot.
`two_machines_that_are_put_back_and_told_so_lose_no_commit`, in `crates/sim/tests/scenarios/hypervisors.rs`, lost a commit before. Its twin, in which they are not told, is expected to fail.

## Cost
If a group has only three copies, the writer is lost, and one of the three processes restarts, recovery waits for a fourth copy or for `vouch`. That gives back a part
of [V6](V6-operator-needed-after-a-restart-on-three-copies.md).

## Test
`one_old_disk_that_fits_its_local_mark_loses_no_commit` in `protocol/tests/rules/doubting.rs`, and `a_disk_that_is_taken_for_whole_is_so_after_a_move_that_old_metadata_forgets` in
`protocol/tests/model/restarts.rs`. `two_old_disks_that_fit_their_local_marks_lose_no_commit` shows what remains, and is expected to fail.

## Since then
This is part of the [one stated limit](../put-back-with-memory.md). A stay on another machine now takes [`adopt`](../adopt.md).
A second reader has [tried to refute the limit](../put-back-with-memory.md#a-second-readers-attempts). It stands for two disks that both fit their marks. One that fits its mark and one that is doubtful now need five replies, and lose nothing.

## The verdict
What remains is now [a stated limit](../stated-limits.md).
