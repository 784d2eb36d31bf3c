# One run for a cold call, and no wait for another call's disk

**Decision.** A call whose rehearsal has named a cold row is parked without being run. A group of several plain clients probes only storage's filters, which answer "absent" or "maybe" from memory.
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

**A group of one connection, or with over four calls for each, probes as before.** A connection's calls wait for each other anyway. Nearly every deep batch would have a "maybe", and so a second round trip and more waves.
Such groups still read four leaves for a retry.

"Maybe" leaves the row cold, as if it had never been probed, so there is no new proof. It comes in two kinds. If the filter matches, the call is probably a retry: it is run, and stops scouting at its next branch, so it asks only for the first key.
If storage has no filter, as after a restart, all such keys are asked for together. With one kind, either retries would read four leaves, or a cold node would cost each call a round trip for each statement.

## Running once
| Option | Verdict |
|---|---|
| Run for real on the guess that each key is absent, and keep the result if the probes agree | One wrong guess spoils the whole group, and one call in fifteen would be wrong. The rehearsal also lets a group's descents share their waits for memory. Not built |
| **Trust the rehearsal** | Chosen. A call is parked unrun if its first row is cold, or if any is being probed or fetched |

The middle run had a use: it found the cold keys that a cached row gives, as when a card names an account. Without it those cost a second round trip.
So a statement whose last cold group named over one late cold row for four calls is run before it is parked, as before.

## Grouping while the node is behind
With a cache far too small, a full-size run fell to 15 groups a second, and ran its calls one by one. From the code, calls leave when storage is slow or too much is in flight, and that counted against their statement and their connection.
So the node gave up groups for seconds, just when it was behind. Those causes now count against neither. This has a test of the rule, and was not timed.
Better still would be to park a group whose commit has to wait, so that its calls do not leave at all. That was not built.

## What was measured
All runs had four cores of a shared machine, at a load average of 25 to 100, with six storage nodes in memory. Each figure is one run. **The counts can be trusted, and the times only roughly.**
The ledger had 0.5 GB and random keys, the cache 12 MB, and 600 plain clients offered 8,000 payments a second.

| For each payment | Before | These changes, while retries still read every leaf | With that fixed, at 4,000 a second |
|---|---|---|---|
| Leaves read for probes whose key was there | 0.088 | 0.078 | **0.027** |
| Real runs, µs | 14.5 | 12.6 | |
| Turns taken | 0.197 | 0.133 | |
| The writer, µs | 178; 172 | 156; 185 | |
| Storage, µs | 232; 242 | 193; 210 | |

The last column's build also had other changes, to the cache and to storage. **The writer's CPU did not measurably fall:** the second wave costs about what the middle run did. Nothing here ran on a disk, where the waits matter.

The simulator's groups now let calls overtake. It passed 150 cold and 150 grouped seeds, with 660 probes left in doubt. A planted bug that takes "maybe" for absent failed 4 of the first 40 cold seeds, which pass without it.

### Other schemas
Four of `workloads/aged` were run once, with a million rows, a cache of 8 MB and 4,000 calls a second. All held that rate, and no gap stood out at so small a size.

| Script | p50; p99, ms | Probes | Misses |
|---|---|---|---|
| `charges-insert` | 4.8; 15.4 | 2.0 | 0.04 |
| `balances-upsert` | 1.5; 5.6 | None | 0.06 |
| `events-insert`, which is not grouped | 2.4; 7.5 | None | 0.05 |
| `orders-place` | 2.3; 6.4 | None | None |

**The worst gap is `linked.sql`, cold, under deep pipelines.** These are 256 connections of 32 calls, flat out.

| Build | Thousands a second | p99, s | Turn taken | Forecasts wrong |
|---|---|---|---|---|
| Before, on a fresh ledger | 10.2 | 1.0 | 7% | None |
| Every group overtakes | 8.4; 21.3; 12.7 | 6.3; 1.7; 4.0 | 81 to 91% | 43 to 100% |
| A: deep pipelines do not | 22.5 | 2.4 | 66% | 50% |
| B: a cold index entry parks only its own call | 12.5 | 3.7 | 86% | All |
| A and B, which were kept | 29.6; 13.3 | 1.2; 3.1 | 77; 86% | All |

B is for keys with `now()` in them, which a pipelined call makes anew in each run. **These runs differ too much to show that A or B gains anything,** and the newer builds also had changes to the trees and the lanes.
The rate is no worse than before, but the tail is, and **the failing forecasts are not explained.** Our guess is that once groups queue for the turn, some always commit outside the queue of forecasts, which spoils those and starts another rest.
Offered 10,000 a second, the build in which every group overtakes had a p99 of 81 ms in one run, and fell behind in another. The old one had 877 ms.

## Forecasts
Their deletion removes some 650 lines and two controllers, and compiles. Farepath's peak does not use them. But [`linked` made 354,000 a second with them,](groups-side-by-side.md) against an estimate of 200,000 without. It was not timed again, so they stay.

## What still stands in the way
- A group that has no probes, as for cold accounts, still waits for its slowest page. So do the calls of a second wave.
- Of some 48 µs that a group costs for each payment here, 17 are SQL, 13 descents and sending probes, and 7 the commit. No function has over 3. The rest of the gain lies in larger groups.
- A descent is made once for each key, except for the few keys whose pages have to be fetched.

## Wrong guesses
- **That scouting follows what a statement returned.** We first had `ON CONFLICT DO NOTHING` skip a row that seemed present, and expected `IF NOT FOUND` to end the call. But a branch after a guess is predicted from its history, so retries still read every leaf.
  A test's count said so, and we blamed the applier. The counters of a real run then said the same.
- **That two runs cost twice one.** With groups of ten on a crowded machine, the two real runs took 5.8 and 8.7 µs, and the single one takes 12.5. Most of a run there is waiting for code and data that have left the processor's caches.
- **That a descent can tell whether a leaf has come.** Through a parent that is newer than the snapshot it gives up, and after a round trip nearly every parent is newer. The group now remembers which pages it sent for.
