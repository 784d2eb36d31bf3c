# W31: a node whose clock stood still during a pause answered stale reads

## How it showed
Some hypervisors stop a guest's clock while the guest is paused. In the simulator a writer was paused so, and a successor changed a
row. Five seconds later the old writer woke, and answered with the old row. So did a replica that was paused in the same way, though
it promises to refuse when it is a second behind. The answer can be of any age. The window lasted half a second after the writer
woke, and a second after the replica did, or until either heard from another node.

W91 had the same cause. A replica that was cut off, and whose clock ran 8% slow, answered reads that lacked commits of 1.036 s before.

## Cause
The writer's lease and the replica's second were measured on the node's own clock. A guest cannot tell such a pause from none, so
nothing that it knew before a request arrived shows that it is still current.

## Fix
Each answer now rests on a message that was sent after its request arrived, as with Raft's ReadIndex. The clock only orders those two
events, for which it need not move.

- **On the writer,** a read's ticket notes when it was made, and is ready only once four copies have echoed a round that began later.
  No successor had then opened. The holder begins such a round at once, with the six nodes of one group, and keeps one under way at a
  time for all the reads that wait. A commit needs none, since becoming durable shows the same.
- **On a replica,** requests wait, before they run, until it has applied the answer to a probe that was sent after they arrived. One
  such probe is under way at a time, and the writer begins a round for it at once. If the replica becomes a second stale first,
  the statements are refused as before. A replica's read therefore has every commit that was acknowledged before it was sent.

The replica's wait could not be put on the reply, as the writer's is. The answer to the probe would then show only that the snapshot
was behind, and how far behind could be told only by some clock.

The lease is kept. It decides whether a node calls itself the writer and takes logins, and those can still be wrong for half a second
after such a pause. A session that is let in then can read and write nothing.

## Cost
Reads are much slower when a client sends one at a time. This is `pgbench -S -M prepared`, twice for four seconds, with six storage
nodes and the `quick` profile. The machine had 32 cores and a load of about 100, which lengthens every round trip.

| Node, clients | Before: mean in ms | After | Before: reads a second | After |
|---|---|---|---|---|
| Writer, 1 | 0.04; 0.06 | 0.8; 1.0 | 26,600; 17,300 | 1,200; 1,000 |
| Writer, 32 | 0.7; 1.2 | 4.0; 3.4 | 44,700; 27,000 | 7,900; 9,400 |
| Replica, 1 | 0.04; 0.06 | 1.9; 1.8 | 26,300; 17,700 | 530; 550 |
| Replica, 32 | 0.6; 0.9 | 6.4; 6.6 | 53,400; 34,300 | 5,000; 4,800 |

- Requests that are sent together share the wait. Each `SELECT` of an open transaction has its own, and holds its locks meanwhile.
- A replica used to answer for a second after it lost the writer. It now holds requests for that second, and answers them if a writer
  is heard in time. A replica that lags makes each request wait for that lag.
- A storage node echoes a round between its fsyncs, so slow disks on three nodes of a group can now slow reads on every node.
- A read that is waiting when its writer is deposed fails with a retryable error, which ends its connection.
- The fix brought [W170](W170-short-timeout-ends-a-reader.md), [W171](W171-hand-over-ends-readers.md),
  [W172](W172-cancel-lost-on-a-replica.md) and [W173](W173-answers-pushed-out.md) with it, which are mended.
- `Probe` has one new field. A writer that ignores it answers with its next heartbeat.

## Test
`crates/sim/tests/scenarios/clocks.rs` has both cases, and shows that a read waits for no heartbeat. Random seeds have the fault
`pause_with_clock`, and now demand of every read on a replica all that was acknowledged before it arrived. Planted bug 27 restores
the writer's old rule. The outside scenario `drifting-clocks` showed W91, and passes.
