# One run for a cold call, and no wait for another call's disk

**Decision.** A call whose rehearsal has named a cold row is parked without being run. A group of several clients probes only storage's filters, which answer "absent" or "maybe" from memory.
The calls whose keys are all absent then commit. A call with a "maybe", or one that needs a page, takes a further wave.

## The problems
A payment with a random id inserts four keys into four leaves that are not cached.

1. **It ran three times:** as a rehearsal that names its rows, once more to find those cold, and for real.
2. **A retry read four leaves, and needs one.** One call in fifty is a retry, so that was 0.08 page reads for each payment.
3. **A group waited for its slowest answer.** About 7% of calls need a page: for a retry, a false positive, a missing filter or a split. At full size a group has 17 to 38 calls, so three groups in four or more waited for the disk, whose reads took 4 to 8 ms on average.

The floor is one rehearsal, which evaluates only keys, one run, one descent for each key, and one leaf for a retry. A call that needs no page should wait for no disk before its commit.

## Which probes may bring a page
| Option | Verdict |
|---|---|
| Only a call's first probe | It solves the second problem, and not the third: the group still waits for each retry's read. Not built |
| Answer each call's probes apart, and leave the late ones behind after a grace | [Tried before](stages-of-a-cold-payment.md), with no gain on a fast disk. It needs a timer and partial answers |
| **None, until a call has come to the key** | Chosen. The first answer never waits for a disk, so no timer is needed |
| Take a retry's other keys for present, or a new payment's for absent | Never. Each key has a proof of its own |

A retry now takes two round trips and a read, and no commit. That is as many round trips as a new payment takes. A false positive takes three.

**A group of one connection probes as before.** Its calls wait for each other anyway. Nearly every batch of 256 would have a "maybe", and its rate would be halved by the second round trip.

"Maybe" leaves the row cold, as if it had never been probed, so there is no new proof. It comes in two kinds. If the filter matches, the call is probably a retry: it is run, and stops scouting at its next branch, so it asks only for the first key.
If storage has no filter, as after a restart, all such keys are asked for together. With one kind, either retries would read four leaves, or a cold node would cost each call a round trip for each statement.

## Running once
| Option | Verdict |
|---|---|
| Run for real on the guess that each key is absent, and keep the result if the probes agree | One wrong guess spoils the whole group, and one call in fifteen would be wrong. The rehearsal also lets a group's descents share their waits for memory. Not built |
| **Trust the rehearsal** | Chosen. A call is parked unrun if its first row is cold, or if any is being probed or fetched |

The middle run had a use: it found the cold keys that a cached row gives, as when a card names an account. Without it those cost a second round trip.
So a statement whose last cold group named over one late cold row for four calls is run before it is parked, as before.

## Wrong guesses
- **That scouting follows what a statement returned.** We first had `ON CONFLICT DO NOTHING` skip a row that seemed present, and expected `IF NOT FOUND` to end the call. But a branch after a guess is predicted from its history, so retries still read every leaf.
  A test's count said so, and we blamed the applier. The counters of a real run then said the same.
- **That two runs cost twice one.** With groups of ten on a crowded machine, the two real runs took 5.8 and 8.7 µs, and the single one takes 12.5. Most of a run there is waiting for code and data that have left the processor's caches.
- **That a descent can tell whether a leaf has come.** Through a parent that is newer than the snapshot it gives up, and after a round trip nearly every parent is newer. The group now remembers which pages it sent for.
