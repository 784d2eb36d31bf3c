# What random keys make storage write

**Decision.** The policy of merges stays. An idle node no longer paces them. **The target of 3,500 bytes for a payment with UUID keys is missed,
and no policy of merges can meet it:** the journal and the flushes alone write about 3,100, and each level of merges 1,000 more.

## The problem
With random keys, storage wrote 7,300 to 8,100 bytes a payment, of which 5,100 to 5,800 were merges ([the run](grouped-calls-on-32-cores.md#random-keys)).
That was seconds after the load.

**Wrong guess: that random inserts caused those merges.** On a ledger of 20,000 riders, the first 20 s after a load showed the same 5,100 to 5,300 bytes,
nearly all of them rewrites of whole segments. By 40 s they had stopped. They were what the load had left. A merge may write 8 MB a second, and three bytes for each that is
journaled. So an idle node hardly worked that debt off, and then paid it as fast as it could once payments came.
Now the limit is lifted after a second without log, and is back with the next frame. The rests after each sync remain.

## The steady state
These ran at 8beeb251 on a tenth of the ledger of 100,000 riders: 10,000 riders with 600 rides, 40 groups, six storage nodes with journals of 26 MB and caches
of 48 MB, and 7,000 payments a second for ten minutes. That added 70% to the ledger. The files were in memory and the machine was very busy, so only the counts hold.
Each is a single run. Bytes are for a payment, over all six copies, and layers are those of a segment.

| Keys | Minute | Log | Journal | Flushes | Merges | All | Layers | Page reads a payment | Disk reads a page |
|---|---|---|---|---|---|---|---|---|---|
| Random | 1 | 264 | 1,850 | 1,660 | 1,170 | 4,713 | 10.7 | 0.31 | 1.2 |
| | 4 | 164 | 1,330 | 1,120 | 1,500 | 3,971 | 13.9 | 0.14 | 4.3 |
| | 6 | 150 | 1,190 | 1,000 | 936 | 3,159 | 16.1 | 0.11 | 5.9 |
| | 8 | 137 | 1,000 | 933 | 3,230 | 5,200 | 14.6 | 0.35 | 5.2 |
| | 10 | 131 | 1,090 | 902 | 2,540 | 4,557 | 10.7 | 0.14 | 4.9 |
| UUID index | 1 | 312 | 2,100 | 1,810 | 1,390 | 5,337 | 13.3 | 0.33 | 1.1 |
| | 3 | 243 | 1,710 | 1,410 | 1,010 | 4,164 | 16.7 | 0.36 | 1.6 |
| | 6 | 243 | 1,630 | 1,430 | 1,660 | 4,766 | 19.3 | 0.57 | 2.2 |
| | 8 | 237 | 1,550 | 1,410 | 3,520 | 6,525 | 14.9 | 0.63 | 2.1 |
| | 10 | 234 | 1,670 | 1,490 | 4,750 | 7,938 | 9.1 | 0.44 | 2.1 |

The ten minutes averaged 4,400 bytes with random keys, and 5,700 with the UUID index. Layers rose to 16 or 19, and fell to about 10 as the bottom ones were rewritten.
Files took 1.03 to 1.32 times the live layers. That is one cycle, so it shows a bound and not yet a level.

## The least that the design allows
Each of six copies journals a record, and flushes it. A random insert supersedes nothing, so no merge shrinks it by much: in the UUID run the live layers went on
growing while their bottoms were rewritten. So a record is written again once for each level, and there is a level for about each elevenfold step from a flush to the segment.

| With the UUID index, for a log of 240 bytes | Bytes a payment | So far |
|---|---|---|
| The journal | 1,650 | 1,650 |
| The flush | 1,430 | 3,080 |
| The first merge, without which a segment gains a layer every few seconds | 1,000 | 4,080 |
| Each further level, by arithmetic | 1,000 to 1,700 | About 6,000 at 4 TB |

| Option | Verdict |
|---|---|
| **A larger `journal_mb`** | Measured with 200 MB, which stands for 2 GB. The flushes fell to about 1,000 bytes, and segments had 5 to 7 layers. Merges took 1,360 bytes over six minutes, against 1,380 over the first six above. The run was stopped before the rewrites that it should put off. It costs that much memory and reserve, so the default stays. |
| Twice as many layers on the copies that nobody reads | By arithmetic a fifth of those copies' merges, and twice the disk reads when one has to take over. Not built. |
| Zstandard | [A quarter to a third of the layers](merge-policy.md#compression), which would bring the first three rows to about 3,400. Every page read would pay for it. Not built. |
| A smaller log | Splits were about half of it in the first minutes with random keys. It is the only way to cut the journal too. |

## What still stands in the way
- **A cold leaf of a tree with random keys takes four to six disk reads, and not one,** since it has records in most layers. Page reads were storage's largest cost in both runs,
  at 20 to 60 µs a payment. Reads pay for merges only on the copy that serves them, and up to three copies serve a group. If one served all the reads that no commit waits for,
  only that one would need few layers.
- **With rising keys nothing was changed.** A profile on the busy machine had storage at 8 to 11 µs a payment before any merge. Flushes were about half, mostly in applying records to fold their pages.
