# Where a storage node's CPU and bytes go

**Decision.** A merge opens its inputs side by side, and a flush copies a cached delta once. Staging buffers for the tails were built and dropped.
**The targets of 35 µs and 2,200 bytes for a payment on the aged ledger are missed, at 76 µs and 3,076 bytes.** Half of the CPU is on the commit path, and
most of that is spent for each batch, not for each record.

## The full ledger
This is one run of 190 s on a quiet machine with 32 cores: `scripts/benchmark.py --rides 600 steady`, with an archive in a folder on the same disk. It continued a ledger
whose first run had been cut off by a time limit. That run had [freeing in steps](freeing-files.md) switched off, and its nodes may have survived into this one. **So it does not show what that change gains.**

| Threads | Network | Journal | Flushes | Page reads | Archive | Merges |
|---|---|---|---|---|---|---|
| µs for a payment, over nine nodes | 14 | 26 | 12 | 9 | 7 | 5 |
| Bytes written for a payment | | 1,353 | 711 | | 533 | 457 |

It made 60,034 payments a second in 586 batches, at a p99 of 9.3 ms and a p99.9 of 28.4. Eighteen windows of 10 s had a p99 of 7 to 14 ms, **and one had 36.** The largest storage node took 1,839 MB.

| Second | Its p99, ms | Fsyncs over 4 ms; over 16 ms | What else stood out |
|---|---|---|---|
| The average | | 10; under 1 | The archive wrote 32 MB, and the disk discarded 46 |
| 44 | 27 | 6; 0 | 189 MB were discarded |
| 48 | 29 | 5; 0 | Flushes took 2.5 times their usual CPU |
| 133 | 19 | 31; 9 | The archive wrote 137 MB |
| 164 | 19 | 19; 4 | The archive wrote 59 MB, and 92 were discarded |

So in those two seconds of the bad window the fsyncs were as usual, and **its cause was not found.** The later ones point at the archive's large puts, each of which is synced whole.

## The roofline
- **A batch** took 4.1 ms of the nine nodes' network and journal threads in that run. Those threads took 23 µs a payment at 366 batches a second on a small aged ledger, and 6.4 µs with
  930 payments to a batch on a new one, where all of storage took 12.1 µs (138,000 a second for 12 s, before any merge). Both ran `quick` builds on a busy machine. So fewer batches are the way to 35 µs.
- **An fsync** of a direct overwrite of 16 KB took 133 µs of CPU and slept three times, and 116 µs with `RWF_DSYNC`. We take the third sleep for the inode, which ext4 without a journal writes whenever its time has changed.
- **The disk** took 1,620 to 1,740 MB/s of overwrites, and 1,130 to 1,190 into new files, from nine writers that synced each 256 KB. That new ledger wrote 1,806 bytes a payment before any merge.
  With 460 more for merges, the disk's limit is by arithmetic about 620,000 payments a second.
- **The journal and the flushes alone write 2,064 bytes,** for a log of about 175. So 2,200 needs a smaller log, and no policy of merges can give it.

## What was tried
Three builds ran on three nodes each of one cluster, so that they had the same load at the same time. The ledger had 40,000 riders with 300 rides, and journals of 64 MB.
It is one run of 25 s at 60,000 payments a second, on a very busy machine. Figures are µs for a payment, scaled to nine nodes.

| Build | Journal | Flushes | Merges |
|---|---|---|---|
| Before | 9.7 | 8.8 | 5.8 |
| Inputs opened together, one copy of a delta, and staging buffers | 10.0 | 9.1 | 4.9 |
| Those, and a prefetch of every line that a batch writes (ee40469e) | 9.5 | 8.8 | 5.2 |

- **Opening inputs together** saves about an eighth of the merges' CPU. In these builds they also leave the freeing of files to another thread, which is not counted, so that is an upper bound.
- **The single copy of a delta** gained nothing that this run can show.
- **Wrong guess: that the tails' scattered ends were the journal's cost.** A profile had most of the time for taking slices on two instructions, a prefetch of a tail's end and the unlock after writing there.
  A buffer of 2 KB for each segment removed the first from the profile, and the thread took as long as before.

Page reads and probes were profiled with UUID keys on a small ledger, and not changed. The readers' three largest entries were the kernel's, for switching threads and starting disk reads.
