# Keeping merges out of the journal's way

**Decision.** Flushes and merges write at a rate that follows the rate of the log, and the limit is lifted only when
they fall behind. That bursts of merges caused the stalls described here is likely, and not proven.

**Problem.** In a ten-minute run at 60,000 payments a second, three windows had a p99 over 300 ms that the
look-ups did not share. In the worst second 8,948 payments were done, the longest gap between two was
68 ms, and the look-ups' p99 was 1 ms. So nothing had stopped, and the processors were idle: every batch
simply took some 60 ms. A full journal would have stopped commits outright.

**What the disk does.** A probe wrote and synced one block 25 times a second, beside builds and tests.

| Beside it | Longest fsync |
|---|---|
| Unlinking 300 MB at once (ext4, with `discard`; a faster probe) | 12 ms, as when truncating it in steps |
| Others writing about 1 GB in a second | 50 to 90 ms |
| The same, once about 3 GB had been written | 110 to 440 ms, for three seconds |

**The likely cause** is therefore a burst of writes. Segments grow in step, on all nine nodes. Rewriting a
bottom layer mostly moves images without opening them, and the merger only rested for as long as it had
worked, so nothing bounded it but the disk. It runs at low priority, and gets more CPU when commits stall.

**This is not proven.** Two attempts with small journals, on a machine too busy for the mergers to get a
core, made no such burst, before the change or after. A second ten-minute run, before the change, had none.

| Option | Against |
|---|---|
| Remove files in steps | Unlinking delayed nothing. [That was wrong](freeing-files.md). |
| A fixed rate | Too slow for a bulk load, or too fast for a shared disk. |
| **A rate that follows the log** (d40f6d3) | A bulk load still makes bursts, in proportion to itself. |

A flush and a merge may each write three bytes for every one that is journaled meanwhile, plus 8 MB a
second, and a merge also what page reads have paid for. The limit is lifted when the journal is half full,
or a segment has sixteen layers. At 80,000 payments a second, in a wave of merges that took the segments
from 7.1 layers to 1.9, nine nodes wrote 209 MB a second on average and 412 in the busiest quarter second.

**CPU.** Folding is mostly applying inserts, which each of six copies does for itself. The journal's task
now asks for all of a batch's tails before it locks the first. With that and the packed images, one run
each on a busy machine: the journal's task 9.8 µs a payment before and 6.8 after, the flusher 6.4 and 4.9.
The second run's batches were a third larger, which explains some of the first pair.
