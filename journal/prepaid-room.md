# What a parent says of a leaf with random keys

**Decision.** A summary gives up a quarter of its leaf's spare room at once, and the writer remembers the difference in two bytes for each page. A leaf loses its ceiling where ceilings
prove under one key in 32, and the rest of its summary then takes two bytes. Separators are as short as can be. A load leaves room in the leaves of random keys in any column.
**A leaf now takes 16 bytes of its parent where it took 38, and one insert in ten changes the parent where each did.** The applier's time fell by only a fifth.

## The problem
With random ids a payment inserts into four cold leaves. Each insert took its room from the leaf's summary, so it made a second record, for a random parent, which the writer and every
replica applied and storage kept. The summaries also had ceilings and windows, although a payment still needed four probes. And a load filled all leaves alike: in
[the runs at full size](the-cold-ledger.md) a payment caused 0.05 to 0.08 reads for splits, whose new pages were about 140 of its 304 bytes of log.

**The floor,** by arithmetic. A cell needs a child of 4 bytes and some 5 bytes that tell its leaf from the last, and the page's format adds 4. A payment adds about 95 bytes to leaves that settle at 69% full, which is 0.017 splits.
Only those splits must change a parent.

## Method
The counts of the engine are from `crates/engine/tests/engine/parents.rs`: 60,000 keys of an account and a random id, and a cache of a tenth of the leaves. The others are from a ledger of 10,000 riders with 600 rides, in memory, with
six storage nodes, one replica, a cache of 12 to 16 MB and 64 clients that pipeline 16 calls. It ran on four cores of a busy machine, so its times are rough and its waits mean nothing.

## Where the room is kept
| Option | Verdict |
|---|---|
| The probe's answer says how much room its leaf has | Not built. It would remove the last 2 bytes and all rewrites. But storage answers from a filter, which would need an exact size. The answer is old by the time of the commit, so the applier would still need a figure for each leaf that was written since. And rows of an index that is not unique make no probe. |
| Debit the summary by chance, a large step at a time | It is right only on average, and one overfull leaf is lost on all six copies. |
| Change the cached parent and not the logged one | Every copy of a page must be the same, and an eviction would lose the figure. |
| Debit all the room at once | After a failover each leaf would seem full, and each insert would read one. |
| **Debit a quarter of the spare room, and keep the difference in a table by page id** | No new record or message, and eviction does not touch it. To forget an entry only understates the room. |

The table is cleared for every page that a round has a record for, and set only where the planner has just worked the figure out. So staging, shadow leaves, splits and pages that are used again need no rule of their own.
It is charged to the cache, and covers a volume of a thousand times that. Leaves beyond it have exact summaries, as before. A key that comes in time for its window changes the parent anyway, so rising keys prepay nothing.

**What it costs.** A new writer knows nothing of the last one's table. Each leaf's first insert in a term then changes its parent, as all did before; at 4 TB that lasts for the first hour or so, by arithmetic.
Leaves also seem full early. Just after a restart a payment caused 0.034 reads for 0.022 splits, where the old code had 0.017 for 0.016. So a leaf that has been read is now split if it is within a twelfth of full.
Over ten failovers and 20,000 inserts, the engine's reads that split nothing were 68 with the old code, 363 with prepaid room, and 213 with that rule and the new load. We did not repeat the run of the cluster.

Replicas used to learn which parents to keep from those records. A full one now adopts each new inner page instead.

## Which leaves keep a ceiling
| Option | Verdict |
|---|---|
| Drop it at the first late key | With eight ranges seven keys of eight are late, and the eighth would lose its proof. |
| Judge the keys when they are loaded | Nothing is known then of the inserts that will come. |
| Make none while the tree's score is poor | With no ceiling left, nothing could raise the score again. |
| **Keep a score for each tree. While it is poor, drop a ceiling at its first late key** | Splits go on making ceilings, which are the samples. A range in which keys do rise keeps its own. |

A loaded leaf that is never written keeps its ceiling, and an old separator stays whole. Such cells shrink only as inserts and splits reach them.

## What each change gained
| | Before | After |
|---|---|---|
| Bytes of parent for a leaf: shortest separators and no futile ceilings | 38 | 20 |
| With the short form too | | 16 |
| Records for parents, in 5,000 inserts | 5,018 | 493 |
| Probes in 2,000 inserts after a failover: rising keys; eight ranges | 45; 1,732 | 43; 1,731 |
| The cluster with prepaid room, separators and ceilings, on the old ledger: bytes of changes a payment | 160 | 139; 140 |
| Samples of the applier's threads in 5 s, at 20,000 payments a second | 1,394 | 1,124 |
| Splits a payment, over the first 1.3 million after a load: the uneven fill | About 0.056 | 0.021 |

The 0.056 is from an earlier census of such a ledger, and was not run in turn. Past its wave the old ledger makes 0.016, since all its leaves are then half empty. The writer's and storage's whole CPU did not differ by more than the noise.
We did not measure separators apart from ceilings, or the rule that lets a round split one more leaf ahead for each 16 rows. That one is by arithmetic: rounds of 3 ms with one share could split only 2,700 leaves a second.

Other keys did not get worse. Each pair below ran side by side for 55 s after its own load, with more offered than the cores could do. The new build also had the compact parents, and the first changes to storage. UUID keys were not run.

| Keys | Probes a payment: before; after | Splits | Bytes of changes | The writer's µs |
|---|---|---|---|---|
| Rising | 0.033; 0.021 | 0.021; 0.021 | 157; 155 | 55; 54 |
| Eight ranges | 1.21; 1.16 | 0.040; 0.040 | 176; 168 | 65; 68 |

## Telling random ids from times
[The uneven fill](index-fill.md) looked only at the first column, and wanted neighbours to differ eight bytes before its end, which no `bigint` does. Five bytes take those in. In a later column that test alone would also
pass `(account, time)`, and make such a table a quarter larger for nothing. So a later column must also have begun with 24 different pairs of bytes. The leaves of a random key are that quarter more when they are new, as they would be after
an eighth of growth with the old fill. Sparse ids in a first column, such as times that are over an hour apart, are taken for random too.

## Wrong guesses
- **That the rewrites were the larger part of the applier's work.** They were a fifth. Its profile is now flat, and mostly waits for memory: the parent's cell and the accounts' leaves.
- **That sharing a round cost little,** since the kernel had only 11% of those samples. A blind row counted as three when threads were woken. It now counts as one, and the samples fell from 1,406 and 1,431 to 1,230 and 1,205, in turn,
  with batches of 31 to 58 payments. A round of 140 payments now has three shares where it had seven, so on idle cores it may take a few tenths of a millisecond longer. That was not measured.
- **That the applier waits for leaves.** It waited for no page in the runs whose stages we read. Transactions read a leaf that lacks room, and the applier never waits for one that it splits ahead.
- **That a checked row always adds a key.** The rule of a twelfth at first split packed leaves whose rows were only being replaced. A test of the cache showed it, which we had not run after that change. The rule now holds only for a leaf that came from storage.
- A first test of eight ranges needed no probe at all. Its columns were of four bytes, so the summary skipped the range, and saw rising keys.
- Fewer parents to read let the passes of staging outrun the one client that spoils them in `leaves_that_small_commits_keep_spoiling_are_charged_to_the_large_one`. The commit then rightly needed no memory. That test now has four such clients.

## What stands in the way
- **The applier still reads the parent of each blind row,** to check that the leaf has not split. A hint with its LSN and a table of recent splits could spare that, which is about a fifth of the applier's samples. But a transaction cannot know
  whether its row will be the one in ten that changes the parent, so the parent must be held for it all the same. A mistake would put a row in the wrong leaf. It was not built.
- **A split logs half a page,** which is about a third of the log in the steady state. Moving a third of the cells would, by arithmetic, log a quarter less and take 8% more pages and reads.
- Parents are no fuller than before. The cache holds them without their free space, so that no longer matters.

## Evidence
The first two tests of `parents.rs` fail on the old code. Those of the uneven fill were written with it, and were not run without it. Three bugs were planted, and the simulator caught each within 48 seeds:
prepaid room that is never spent, prepaid room that outlives another record of its leaf, and a room that is rounded up.
