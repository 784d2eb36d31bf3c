# N101: A disk that was declared lost or adopted away loses commits if it returns with old metadata

Found by a model reading the project's records.

## How it showed
A disk that was declared lost or adopted away loses commits if it returns with old metadata. The command is written only to the store. With the store put back, and one more disk old or empty, the volume opens without the later commits. 0.1.0 refused this history.
Recorded: `journal/restarted-disks.md`, "The contract". Cure: declared the commands' contract.

## Cause
A disk that stood in as a lost witness, and returns, has missed a change of voters just as an old disk has. Its machine knows nothing of that, so it is a restarted disk. Recovery allowed for one restarted disk
that is wrong, *or* for the doubtful ones, and so took four replies with one of each.

## Fix
**Mended for one node that was stopped, or could read the store. Open for one that ran on, cut off from everything, and for four of a group.**

| When the word was given, the node | Now |
|---|---|
| Was stopped | It returns as a restarted disk. The allowance for one of those adds to that for a doubtful disk, so the two need five replies (`trust/votes.rs`), and the fifth is a witness. |
| Ran, within reach of the command or the writer | `declare-lost` [refuses it](O102-declare-lost-accepts-running-nodes.md). |
| Ran, and could read the store | Once no leader has heard it for one look, about 20 s, it revokes its local mark and starts again (`background/registration.rs`). It is then doubtful. |
| Ran, cut off from all three, and never stopped | Nothing has reached it, so [the argument](../restarted-disks.md#the-contract-of-declare-lost-and-adopt) stands. To refuse this is to need an operator after the loss of the writer, a zone and one disk. |

A false word together with *two* old disks and old metadata can still lose commits. Its five replies are those of a zone that reboots while a node is dead and the other processes restart.
So can one with a deposed writer that still runs, if its clocks stood still or a clone of the store answered it throughout, as it then doubts no restart of a process.
So can false words for four stopped nodes of a group whose machines have not rebooted, with old metadata and no old disk. Their replies are those of four processes that restart while a zone is down.

These were read again, and nothing more was built. In each, the word was written only to the store that is put back, and the nodes that could know of it are silent or old. Waiting is the only rule left,
and it would also apply to the ordinary history with the same replies.

## Cost
If the writer is lost, only four of a group answer, and one machine has rebooted and another's process has restarted, both unseen, recovery waits for a fifth copy or `vouch`. Either of those alone costs nothing.

## Test
The two tests of a node that was written off, in `crates/sim/tests/scenarios/written_off.rs`, and `an_old_disk_and_one_that_fits_its_local_mark_lose_no_commit_together` in the protocol's `rules/doubting.rs`.
The model check has it in `model/rivals.rs`, where that schedule used to be the loss that a mutant had to show.
`a_disk_that_was_declared_lost_does_not_confirm_old_metadata_together_with_an_old_disk` shows the last row, and is expected to fail.

## The verdict
What remains is now [a stated limit](../stated-limits.md).

## Weighed again
A new field does not help, since every byte that could hold it is put back or silent. The only cure is to wait, and each history that is left has the replies of an ordinary failure:
the writer, a zone and a node are lost, which P1 says must open, or storage processes restart while a zone is out, which P6 says costs only time. So it is not taken, and nothing was built.
An archive that is in reach [vetoes](../../crates/protocol/src/archiving/veto.rs) such a cut, if it has the later commits.
