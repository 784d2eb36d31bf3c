# A cheaper applier on an aged ledger

**Decision.** A blind write tells the applier where its leaf's summary is (66428d9). A small round wakes each apply worker
once and not twice, a light round uses fewer workers, and the applier takes back a share that its worker has not begun (8d0214b).
Pages are prefetched in strides, outside their latches (765d50c). In the engine's bench the applier and its workers then take
30% less processor time for a payment on an aged ledger, and plan a batch in under half the time. **The writer's
CPU for a miss is unchanged, and still misses its target of 15 µs.**

## The problem
[On 100 GB](measurements-100-gb.md) the applier took 3 to 17 ms to plan a batch, where a new ledger's took 0.9, and the
writer could make little more than the 60,000 payments a second that it was offered.

## Method
That ledger takes 21 minutes and two dozen machines to load. What it does to the applier comes from the number of parents of leaves, and
not from the rows. So the engine's bench now gives each account three leaves of a few wide rows:

    cargo bench -p ledgerline-engine --bench transfers -- 1100000 50 4 750 40000

That makes over three million leaves in 20 s, and offers 40,000 payments a second to a writer with a cache of 750 MB. Its splits are cheaper
than real ones, as the leaves have few cells, and its ids are never late. The machine was very busy throughout, at a load average of 55 to 120 on
32 cores. So the builds that are compared ran at the same time, and we trust their processor time more than their waits.

## What the profile showed
| Share of the applier's and workers' time | Before | After the first two |
|---|---|---|
| Searching pages, mostly on the way to a leaf's parent | 13% | 3%, and 4% for prefetching |
| The kernel, for putting threads to sleep and waking them | 18% | 12% |

Much of the rest was the first touch of each latch and page on that way. Each step of a descent waits for the one before, and the parents are far
larger than the processor's caches. A profile of a real cluster, with 40,000 riders, had the same search at its top.

## Results
Each cell has three runs, and each run is the mean of five periods of 3 s. The last build also [splits leaves ahead](splitting-ahead.md).

| Aged ledger | Applier and workers, µs a payment | Of that, the applier's own thread | Planning's median, ms |
|---|---|---|---|
| Before | 10.9; 12.9; 13.6 | 3.1; 4.1; 4.5 | 7.0; 1.6; 1.3 |
| With the parent's place in the hint | 8.0; 10.6; 10.7 | 3.0; 4.7; 4.8 | 3.4; 0.5; 0.7 |
| And one wake-up, fewer workers, and taking back | 8.0; 9.3; 9.9 | 5.3; 6.3; 6.7 | 2.9; 0.5; 0.6 |
| And prefetching in strides | 7.6; 8.9; 9.5 | 5.1; 6.0; 6.5 | 2.3; 0.7; 0.6 |

On a new ledger of 8 million accounts, offered 60,000 a second, the first figure went from 5.5, 5.3 and 8.2 µs to 4.7, 4.0 and 6.0.

**The applier's own thread does more than it did,** since it now does the work for which it used to wait. That is by choice while rounds are light.
When the applier falls behind, rounds grow and are shared among all four workers again. In the first of the runs above, the third build made only 33,600 of the
40,000 payments offered. We put that down to the machine, and did not look further.

## Choices
| Question | Chosen | Not chosen |
|---|---|---|
| What the transaction hands on | The parent's id and the slot, in the eight bytes that a blind hint had spare | The finished summary. Another commit may change it first, so the applier would have to read the cell anyway. |
| Why the hint can be trusted | The page itself shows it: its tree, its level, and separators on both sides of the key. A first or last slot takes a descent. | The parent's LSN, which changes with every blind write under it, or the batch of its last split, which does not show a split of the leaf. |
| How to save a wake-up | A worker applies its share as soon as it has planned it, if the round is too small to need an early batch | Spinning until the LSN comes, which takes a core from a writer that has none to spare. |
| A worker that has no core | The applier takes its share back, unless it has been begun | Smaller shares in a queue. Each share costs a pass over all of the round's commits. |

None of those in the last column was built. The simulator's rounds were too light to be shared, so it now shares all that it can. Of 1,500 seeds, 610 did so, 41,150 times in all.
It catches an applier that trusts the hinted slot after a split within 20 seeds.

## Wrong guesses
- **That the applier was unpacking pages and evicting them.** With a cache of 130 MB, which the parents do not fit, a payment took two unpackings. None of that was among the 25 largest items of
  the applier's profile, because the transaction has just used each page that the applier needs. It waited for storage for 2.4% of the time at most.
- **That applying a summary's change was slow.** It is an overwrite in place. Only a summary that changes its length moves, and compacting parents for those was 2 to 4% of the time.

## What is left
The profile is now flat, with no function above 8%. Planning one round while the last is applied was not built: a round reads the pages that the one before it changes,
and the busiest leaves are in every round. A worker that loses its core in the middle of its share still holds the round up.

A miss took 21 µs in the threads that handle it, in one run of `misses@128` on the busy machine. A third of that was the kernel's, 3.2 µs was unpacking, about 2 was eviction, and no other
item came to 1 µs. We found nothing there that would save a quarter, and [as before](scheduling-reads.md) it seemed better to make fewer misses.
