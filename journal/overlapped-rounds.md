# Overlapping the steps of the applier's round

**Decision.** A round is cut into up to three shares for each worker, and any thread plans or applies any share. Shares are applied while others are
still planned, once a running bound proves that the round fits one batch. A share finds its part of a sorted commit by bisection. Searches that advance in step guess their slots.

**In the engine's bench a round takes about 1.2 µs for a payment, where it took 1.75, and the applier and its workers 5 to 6 µs of CPU, where they took 6.6 to 7.3 at like rates.**
That is the queue without the proof, whose own gain could not be timed. All of it was on a crowded machine, and none in a cluster. The aim was 1.3 µs. Rounds do not overlap each other: see the last section.

## The problem
With calls in groups, the applier was in a round for 96% of the time at 434,000 payments a second, while five of sixteen cores were idle.

## Method
    cargo bench -p ledgerline-engine --bench transfers -- 4000000 50 6 0 0 256

That makes groups of 256 transfers without locks, flat out, and encodes each batch as the volume does. The machine had 32 EPYC cores, and other work kept its load between 25 and 70.
Like runs then differ threefold in rate, so the table has each build's least disturbed run. The first column's is from a load of 28, and the others' from 34 to 49.
Runs after the first had a niceness of −10, which helped little. The builds had one unit of code generation and no LTO. The timers and switches are in e6612f44, but for the switch that applied without a proof.

| ns for a payment | Before | One queue | The same with 8 shares | With 11 threads | Applying at once, without a proof |
|---|---|---|---|---|---|
| Until all is planned | 990 | 700 | 680 | 680 | 801 |
| The slowest share's planning | 850 | 390 | 553 | 465 | 369 |
| All shares' planning | 4,630 | 3,608 | 3,396 | 4,201 | 3,335 |
| Appending and applying | 750 | 504 | 506 | 491 | 215 |
| Of that, appending | 300 | 208 | 208 | 226 | 190 |
| **The round** | **1,750** | **1,215** | 1,195 | 1,183 | 1,027 |
| Thousands a second | 576 | 784 | 808 | 845 | 837 |
| CPU of the applier and workers, µs, in that run | 7.2 | 6.0 | 5.7 | 6.6 | 5.3 |

The floor is that CPU time over eight threads, or about 0.7 µs.

## What each change gains
| Change | Gain |
|---|---|
| Bisecting sorted commits, and comparing a row with two bounds and not seven | About 1 µs of CPU. Finding each row's worker had been the largest item of the workers' profile. |
| Any thread applies any share, and the applier plans too | With the row above, the round fell from 1.75 to 1.2 µs. They were not timed apart. |
| Three shares for each worker, and not one | **None that showed** in the round, though the slowest share fell by 30%. It is kept so that a thread which loses its core holds less. |
| Chaining records by group, and counting pages in place of two sorts | 0.09 µs of the applier's own thread |
| Applying early | At most 0.19 µs, which is what it gained without a proof. With the proof, the one pair of runs met a load of 45 and shows nothing. |
| Eleven threads | None beyond the noise, for a tenth more CPU. Not kept. |

**Wrong guess: that planning was what had to be overlapped.** Planning was nearly even, with its slowest share 30% above the mean. Applying took three times its mean,
because the ranges were fitted to planning alone, and the threads were told to begin only after the applier had listed all the records.

## The proof
A page takes its batch's LSN, and that is known only if no new pages have to go ahead in early batches. The old proof counted rows before the round, as if each split a page at every level,
and so failed above 1,000 to 1,500 rows. A busy round has 6,000 to 15,000.

| Option | Verdict |
|---|---|
| Bound splits by bytes, before the round | It reaches some 3,500 rows. One short row can truly move 8 kB of a full leaf, and its separator may be a neighbour's long key. |
| Close rounds at the size that can be proven | More batches, each with an fsync on every node. |
| Skip some LSNs before every round, for early batches to use | Read points, the change log and the rules for hot leaves all count batches. |
| Apply at once, and stamp the pages again if the round proves too large | A reply could wait for the earlier LSN, and be sent too soon (R2). |
| **A bound for each share, which falls when it is gathered and when it is planned** | The same worst case, but only for the shares still under way. At worst the last planner releases the others, with no trip through the applier. |

It also took the counting of rows by tree out of the lock on the order.

## Guessing slots
A search in step with others is bound by the cache lines that it asks for. It now looks at up to three single cells, by interpolating between its parent's separators, and then
goes on in rounds of eight as before. These are the cells asked for in a page of 200, from the unit tests of `page/search.rs`.

| Keys | Before | With guesses |
|---|---|---|
| Counted | 16.5 | 1.6 |
| Random; or three for each value of a counted first column | 16.5 | 5.8; 6.0 |
| Numbers as text; or keys whose first eight bytes are mostly equal | 16.5 | 15.3; 16.5 |
| Growing geometrically; or counted, below one far outlier | 16.5 | 18.9; 19.2 |

In the bench the groups' threads fell from 9.4 to 7.0 µs for a payment, which includes merging many keys with one page. Ordinary calls use the same search.
Without groups, two pairs of runs at a load of 160 took 33 to 41 µs in all before, and 31 to 36 after all these changes. The applier and its workers had 11 to 13 of those, and then 10 to 12.
A lone search does not guess, since it is bound by its waits and a guess may add one.

## What is left
- **Rounds do not overlap.** A round reads the pages that the last one changed, so only the applier's own steps could hide behind the next. Publishing, closing and dividing take 0.03 µs,
  and appending already runs beside applying. Workers do not encode slices: 24 shares over 400 groups would make pieces of about one record.
- A share ends between parents of leaves. One parent with a sixth of the rows, such as the end of a rising table, bounds the round.
- Commits that are not sorted cost each share a pass, so their rounds still have one share for each worker.
