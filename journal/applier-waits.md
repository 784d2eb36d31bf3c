# What the applier waits for under overload

**Decision.** A page that has just arrived, or that a small transaction has written to, is kept for up to a second however fast the cache's clock
turns, and most such pages are not charged to the cache. A leaf that had to be read keeps or gains its summary. The applier's waits fell to a seventh, and not to zero.

## The problem
With UUID keys, eight times the clients that saturate the writer kept [61% of the peak](storage-filters.md), and the applier was waiting for pages. We printed
each such wait with its cause, on a ledger of 20,000 riders with a cache of 16 MB and 4,096 clients. All runs in this entry were on a machine
with three or four times as much work as cores, so trust the counts and not the rates.

| Of about 1,160 waits in 13 s | Waits |
|---|---|
| A leaf | 1,075 |
| A parent of leaves | 90 |
| The map of free pages | 4 |

**Wrong guess: that blind rows had overrun the room that a leaf keeps for them.** Nearly all the leaves were ones that the transaction *had* read. Three things lost them:
- A written leaf was held for 24 passes of the clock. Under overload a pass takes a few milliseconds, and a commit hundreds.
- A leaf that two batches in a row had changed counted as hot, and lost its summary. Long batches make that true of leaves that are evicted between writes. Each write then
  needed a read, which made batches longer still.
- A split had passed the row's key to a new leaf, which was evicted. The applier found that out only as it came to the row, and so read such leaves one after another.

Leaves that are split ahead caused no wait, since the applier never waits for those.

## Options
| Option | Verdict |
|---|---|
| Count pins on each leaf, and have the applier release them | Exact, but it adds work for each row to the one thread that everybody waits for, and an idle transaction would keep its pages for ever. Not built. |
| Admit only so many transactions at a time | It bounds the working set too, but a client that is idle in a transaction would hold its place. Not built. |
| Keep written leaves for a second, within the cache's bound | Built first, and worse. In a wave of splits they pushed the parents out: the applier waited 2,288 times for a parent, and 700 ms in a round, against 260 without. |
| **Keep them for a second, and charge only an eighth of the cache for them** | Under overload the cache may take up to twice its size, and at most 256 MB more. |

## Measurements
Two clusters ran side by side, each on its own new ledger of 10,000 riders, with caches of 10 MB and 1,100 clients, flat out for 65 s.

| | Payments a second | p99, ms | Misses a payment | The applier's waits | Their mean in a round, ms |
|---|---|---|---|---|---|
| Before | 6,126 | 502 | 0.276 | 1,032 | 9.2 |
| After | 7,093 | 342 | 0.160 | 142 | 1.2 |

Short runs on a ledger that was past its wave of splits showed no clear gain. The scenario `eightfold` has not been run again on a quiet machine.
It was run once, while the machine was less busy, on 10,000 riders after 2.8 million payments, with caches of 10 MB. It made 59,346, 63,013 and 71,869 payments a second with
512, 1,024 and 4,096 clients, in that order from a cold start. So the rate held, but with 4,096 clients the applier's threads still waited 17 ms in a round. We did not count those waits by cause.

## What is left
- A hot leaf without a summary, which several open transactions have written to. The first one's batch ends the hold, and the leaf can go before the next round.
  Most of the 142 waits were for those.
- Blind rows that together overrun a leaf's room. Those were about 20 of the 1,032.
- A commit that others are queued behind sends for a lost page and does not wait for it, so the applier may.
- The parent of a leaf that was read is not kept.
- Every page that arrives in a full cache is kept in this way, on replicas too, and even if it was only read ahead.
- When an overload ends, all those pages become excess at once, and the applier evicts them before its next round. We found this by reading, and have not timed that pause.
