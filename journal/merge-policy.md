# Bytes written for a payment, and which layers to merge

**Decision.** About ten flushed layers are merged with each other and with nothing else. Up to twelve merged layers are then
tiered by size. The bottom layer is rewritten when the layers above may have superseded as much as is alive, and pages beyond
all those below do not count towards that (477fa9e). Records stay under LZ4.

**Problem.** The aged ledger wrote 4,100 bytes to the disks for a payment, against a target of 3,400. The old rule rewrote a whole
segment once its upper layers had 60 to 100% of the bottom one's size. On that ledger this falls due after some twenty flushes, on
every segment at about the same time.

**Method.** The ledger was a tenth of the full one: 20,000 riders with 600 rides, 40 groups, six storage nodes with journals of 40 MB, and
no replica. So 3.6 million payments stand for the full ledger's ten minutes. The files were in memory and the machine was very busy, so
these runs say nothing about latency. Each row is a single run from the same loaded volume. Bytes are for a payment, over all six copies.

| Policy | Payments, millions | Log | Journal | Flushes | Merges | **All** | Storage's CPU, µs | Disk reads a page |
|---|---|---|---|---|---|---|---|---|
| The old rule | 1.6 | 1,321 | 1,561 | 958 | 1,515 | **4,048** | 44 | 1.9 |
| Flushed layers by themselves, and the old rule for merged ones | 1.6 | 1,318 | 1,548 | 966 | 1,521 | **4,046** | 44 | 1.9 |
| The same, with 12 to 18 flushes to a merge and none for dead files | 3.8 | 1,297 | 1,525 | 1,012 | 1,157 | **3,707** | 49 | 1.4 |
| New pages do not count, with eight merged layers | 2.2 | 1,273 | 1,520 | 910 | 566 | **3,006** | 41 | 2.0 |
| That, with records under Zstandard (9dbe4ce) | 2.2 | 1,272 | 1,513 | 770 | 516 | **2,809** | 46 | 1.9 |
| **As chosen** | 1.6 | 1,325 | 1,524 | 975 | 670 | **3,180** | | |
| The same run, later | 3.8 | 1,256 | 1,448 | 939 | 657 | **3,056** | | |
| The same run, at its end | 8.3 | 1,222 | 1,446 | 940 | 1,101 | **3,502** | 60 | 1.2 |

The totals include 10 to 15 bytes of manifests. Flushes and merges include parity, which is 1.7% of them. What the journal adds to the
log is the slices' headers, and each frame's padding to 4 KiB, which was 14% of the journal in a sample of 1,500 frames.

**So the target is met over the ten minutes, and missed by 3% over twenty-three.** By then each segment had about tripled, and its
twelve merged layers had been merged with the bottom one. That took 403 bytes a payment. Merges of upper layers took 598, and emptying
mostly dead files 77. `storage_merged_bytes` gives these shares. The last run's CPU includes serving five times as many pages.

**Wrong guesses.**
- That merging flushed layers by themselves would be enough. It changed nothing: their output soon reached the bottom layer's size, and
  in a second run 782 of 1,406 bytes were still rewrites of it. Only when we counted merges by their reasons did that show.
- That eight merged layers would do once the bottom was spared. In a model of the planner, a segment of 8,000 flushes that gains 20,000 more
  rewrote 6.7 bytes for each flushed, where the old rule took 3.4. With twelve layers, and merges that take at least a quarter of them and
  not half, it takes 2.2. A segment that is loaded from nothing takes 2.8, against 2.7.

## Compression
| Option | Saves | Why not |
|---|---|---|
| Zstandard for the records of layers | 7% of all bytes | An eighth more of storage's CPU, and a library in C. Removed in a88957f. |
| Zstandard over whole layer files, 4 KiB at a time | 26 to 32% of layers, in a sample | Every page read would pay for it. Not built. |
| LZ4 or Zstandard for journal frames | 13% or 23% of the journal, in a sample | Every commit would wait for it. Not built. |

## What is not solved
- **Disk reads a page are as before.** A leaf that gains a row in every flush, and has not been read lately, costs a read for each layer.
  That was 1.1 to 2.5 on average in these runs, and up to 6 just after a start. Fewer layers would take more merges: each further level
  costs about 500 bytes a payment.
- **The disks grow as fast as before,** by about 600 bytes a payment. The data itself is much of that, and the rest waits for a merge.
- **Tail latency was not measured.** Merges write less than half as much in the first ten minutes, and the wave of rewrites comes later.
  But it still comes: in one window of the long run merges wrote 3,900 bytes a payment.
