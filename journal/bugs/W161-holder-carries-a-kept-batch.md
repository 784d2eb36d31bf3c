# W161: recovery waited for a copy between nodes that could not reach each other

## How it showed
Only four nodes of a group answered. One of them alone had the last batch, and the other three could not reach that one, though the holder
reached all four. The volume stayed closed until a fifth node or the link came back. Nothing was lost.

## Cause
Slices went only from peer to peer. The batch could not be [cut](V12-kept-batch-that-cannot-be-copied.md) either: just three reports lacked it,
and one of those disks might have been put back unseen.

## Fix
Once copying has stood still for five seconds, the holder makes the pull in the place of each voter that is behind, and passes the answer on unread
(`protocol/src/holder/ferry.rs`). The source gives what it would give to a peer, and the voter takes it by the same code. The holder passes on only
an answer of its own view, and the voter takes it only from the holder that it serves, so both have agreed on the history, as peers do (R5). The
rules for the cut, and for counting its copies, are untouched.

## Cost
There are three new messages, within wire version 7. Such a recovery takes five seconds longer than a usual one.

Only slices that are not yet in a layer are carried, and only in recovery. Those in layers are durable, so two of any four voters have them. A voter
that can reach neither of those two still holds its group up.

## Test
`four_nodes_open_the_volume_although_three_cannot_copy_from_the_fourth`, in `crates/sim/tests/scenarios/recovery.rs`.
