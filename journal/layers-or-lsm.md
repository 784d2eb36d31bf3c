# Our layers, or an existing LSM store

**Decision.** A storage node keeps records in immutable layers of our own, and not in an existing LSM store. RocksDB
took about six times the CPU for the same records.

**Problem.** A storage node gets records of some 20 bytes, scattered over all its pages, and may spend
8 µs of CPU on a payment. Rewriting a page for each is out of the question. An LSM store exists to
solve that, and would have spared us the journal, the layers and their merging.

**Options.** RocksDB 10.4 is the closest fit, because folding can be its merge operator: a key for each
page, an operand for each record, an image made once 4 KiB of records have gathered, as in ours. It ran
with LZ4, a 160 MiB memtable and a synced log, and was spared the network, links, holes, cuts and the
floor. Ours was the whole node, over loopback. The trial is `experiments/lsm` in commit `d60e67e`.

**Method** (2027-01-01). One node's share (267 of 400 groups) of 12 million payments by 40 million
riders: real page changes, from a bare model of the three tables' leaves, 120 payments a batch, 114 bytes
a payment. Then 20,000 random pages were read and checked. One run each, on a 32-core machine that was
**very busy** (load 40 to 80), so trust the CPU and the bytes more than the rates and times.

| | Offered | Done/s | CPU a payment | Written a payment | Most on disk | Read p50, p99 |
|---|---|---|---|---|---|---|
| Layers | 60,000 | 60,000 | 2.6 µs | 272 B | 1,093 MiB | 44, 106 µs |
| Layers | 150,000 | 150,000 | 2.1 µs | 263 B | 1,111 MiB | 41, 261 µs |
| RocksDB, universal | 60,000 | 51,300 | 14.8 µs | 416 B | 1,470 MiB | 36, 79 µs |
| RocksDB, universal | 150,000 | 98,400 | 12.7 µs | 399 B | 1,560 MiB | 26, 53 µs |
| RocksDB, leveled | 150,000 | 84,200 | 12.9 µs | 382 B | 1,440 MiB | 31, 74 µs |

The pages come to 1,865 MiB. Reads are timed without the network; over loopback ours took 100 to 135 µs
at the median. The page that every batch changes took RocksDB 15 to 63 ms on every read. It took us 2 to
26 ms the first time and under 0.3 ms the next; the model overstates both, since it does not combine a
batch's updates of one row.

**Choice.** Layers. Three quarters or more of RocksDB's CPU is on the thread that commits wait for, which
writes its log and puts each record in a sorted memtable. We append a slice to a vector and sort later,
in bulk. RocksDB's ordinary reads are faster, and we accept that. Our write amplification here is 2.3
to 2.4: the journal, then about half as much for flushes and as much again for merges. It will rise with
the logarithm of a segment's size.

**Also tried.** Blocks of records of 1 KiB rather than 4: the median read fell only from 40 to 36 µs, for
6% more written and four times the index; uncompressed they wrote 9% more. We kept 4 KiB.
**Not tried:** a store without a merge operator, such as fjall, or RocksDB's other memtables.
