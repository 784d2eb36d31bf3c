# W230, W231: a disk that is known to be old confirms old metadata

## How it showed
In a scripted simulation, three storage nodes were cut off and replaced, and commits followed. The metadata and one other node's disk were
then put back to copies from before. That disk's local mark gave it away, yet the volume opened on the three replaced nodes, without the later commits.
W231 is the same with three old disks, and replaced nodes that have restarted.

## Cause
After an unseen restart of the store, recovery wants a fourth reply, since that node would know of a replacement
([V2](V2-old-metadata-opens-the-volume.md)). It counts the reply of a disk that is known to be old, which has forgotten it.

## Fix
W231 came with the fix of [W211](W211-three-intact-disks-waited-for-a-fourth.md), which was undone. **W230 is open.** Its cure is to leave
out the replies with `Trust::Old` in `unconfirmed`, in `crates/protocol/src/recovery.rs`. In a trial that passed the simulator's tests.

## Cost
With that cure, after an unseen restart of the store, three running nodes and some old disks would wait for another node or for `vouch`.

## Test
The last two tests of `crates/sim/tests/scenarios/rollback.rs`. The first shows W230, and is expected to fail.
