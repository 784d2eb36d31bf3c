# Making the audit able to fail

**Decision.** Each rule that random faults did not reach has a scripted fault of its own, which leads a real cluster
to it from outside. The product has no hooks for the audit, and the checker is unchanged.

**Problem.** The audit found 6 of the 15 planted bugs, and neither of the two in the lease. Its checker
could name every one of those anomalies. Its faults never brought them about.

**Options.** Longer runs of random faults were not tried: the simulator needs hundreds of seeds for the
rarer bugs, and a real run takes minutes. Hooks in the product could stop it at the right step, but the
audit would no longer be a black box. So each rule got a fault that leads to it from outside
(`crates/testbed/src/audit/traps.rs`). The checker is unchanged.

| Rule | Why it was missed | What finds it |
|---|---|---|
| The lease, both ends | A busy writer that is cut off answers no read, lease or not: each has seen a commit that never becomes durable. | `LOCK TABLE` leaves it idle first. Its connections are broken, not held, so that it is replaced within its lease. |
| Fence before reading | The old writer must come back between a report and its arrival. | Storage nodes and the metadata store take turns to be held back, until a replica has claimed. |
| Copy before recording; learners | Copying takes milliseconds. | Storage nodes are cut off from each other, and not from the writer. |
| A disk rolled back within its mark | Marks are a second old. | The writer is first cut off from the metadata store. |
| A batch that is partly lost | Nearly every batch reaches all nodes or none. | The writer is left with one node of nine. |
| fsync | A killed process's writes are kept. | A FUSE write cache. A loop device would not do: the journal's writes are direct, and would reach it unsynced. |

**Wrong guesses.** Holding the metadata store back for two seconds, to time a claim, made its client
back off, and no claim came. Two seconds were too few for empty disks to be seated.

**Missed at first.** A node that keeps annulled slices stalled commits for 22 s when they depended on it.
Then it caught up, by all signs because a peer had flushed and it copied the layers. No answer was wrong,
and the audit waits two minutes for commits. With journals of 16 MB there was no stall at all.
The fault `lean-on-torn-node` now judges that wait, by the usual ten seconds beside a quorum. With the bug, the longest stalls of
three runs were 6, 18 and 27 s. Without it they were under 0.6 s.

A proof of absence that is used after later batches was missed too, since no two attempts at one transfer were in flight together
on a leaf that was not cached. Half of a straggler's attempts now have a twin, which rests inside its call before it inserts.
The bug then doubled commits in each of three runs.

[The promises](../docs/guarantees.md) have what each planted bug was found by.
