# One large, busy segment: its copy, its lock and its flush

**Decision.** A copy that commits wait for is checked as it arrives, and is synced while the next bytes are written. If some node is already away, it begins after 300 ms of silence. Long work on a tail
gives up the lock every 128 KB. **A layer still comes from one source.**

**Problem.** A copy had run at [21% to 58%](standbys.md) of `dd`'s rate, against a target of 80%. And when few groups take all the writes, one tail holds up to a third of the journal.

## The copy
**Roofline.** In a profile the learner's network threads took 0.37 s of CPU for a gigabyte, its copying thread 0.28 and its writing thread 0.32. So each stage could pass about 3 GB/s, which is more than
the disk takes. The loss was in waits: all stages stopped for two fsyncs every 64 MB, and the whole file was read back at the end.

This is one round on a machine of 32 cores that ran nothing else, though its host was busy. The segment had 3.5 GB, the source's files were cached, and `dd` made 483 MB/s just before.
The switches and the script, `scripts/race_copies.py`, are in commit fd176915.

| Variant | MB/s | Against `dd` |
|---|---|---|
| Before | 320 | 66% |
| Checked as it arrives, alone | 395 | 82% |
| Syncs on a thread of their own, alone | 505 | 105% |
| **Both** | 538 | 111% |
| Both, with direct writes of 8 MB | 568 | 118% |

Direct writes were left out, since one round cannot tell 6% from noise, and they queue up to 64 MB for each copy. **This disk was slow, and neither a faster one nor a segment of 10 GB was timed on a quiet machine.**

A layer's index comes last, so the source sends the ends of the blocks with each chunk. The learner holds each block against its checksum, and at the end checks that they tile the layer under the directory's salt.
If not, as after a restart in mid-layer, it reads the layer back. **Wrong guess:** that no copy then needs reading back. A test damages the learner's file during a copy, and only that finds it.
So copies that no commit waits for are still read back. An urgent one is trusted as a flush is, until the scrubber comes.

**All sources.** The copies of a group have different bytes, so this needs [a copy by pages](copying-by-pages.md), which costs the sources a merge. One segment ends on one disk behind one link, so on like machines
further sources add nothing. A slow source, or one that dies in a large layer, still sets the wait.

**First suspicion.** A group with three voters that answer gets a standby, at full speed, once a fourth has been silent for 300 ms, in place of a second. That holds only once some node is away or has a standby: **if a zone and a node fall silent together, the copy still begins after a second.** So a hiccup starts no copy in a fleet that is whole. [The short wait](standbys.md#why-the-short-wait-lost) lost by changing seats and by ignoring room.
This does neither: seats still wait 2 s, and the standby needs spare room. With the zone already out, on a crowded machine, the first byte came after 0.41 s. With 1.8 GB in four groups, at 60,000 payments a second, commits resumed after 2.1 s, so the copy fitted within the grace.

## The tail
A flush copied the whole tail under its lock, and a first read indexed all of it there. The journal waited meanwhile. Four of six hide that, but not while a zone is out or catching up.
These are one run each of `scripts/faults.py --storage-nodes 9 --up='--groups 4' --rate 60000 --trials 4 zone-dies`, on the same machine. Its host was twice as busy in the second, so **the gain is not established.**

| Payments' p99, ms | Healthy | Zone out | Zone returning |
|---|---|---|---|
| Whole tails under the lock | 10.6 | 9.3 | 29.2, or 2.8 times |
| **In steps** | 14.2 | 12.4 | 20.4, or 1.4 times |

The p99 while an empty zone is rebuilt was not measured.

## Flushes and merges
With all of 60,000 payments a second in one segment, a node's flusher took 7% of a core and its mergers 6%, in the first half minute of a new ledger. So neither is near its limit, and neither was made parallel. No merge of 10 GB was timed.

Two fifths of the flusher's time went to fetching records in the order of their pages. It now sorts one entry of 16 bytes for a record, where it kept 40, and prefetches the records.
Three nodes of one cluster ran each way: flushes took 966 to 1,073 ms of CPU before, and 823 to 937 after.
