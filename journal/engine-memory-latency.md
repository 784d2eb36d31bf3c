# The engine waits for memory, not for locks

**Decision.** The engine's time goes on processor cache misses, so it reads the tops of trees from copies without a
latch, and prefetches cells and rows. The applier shares a large round among three threads, by tree.

**Method** (2027-01-01). `crates/engine/benches/transfers.rs`: seven row writes a transaction, 1,024
clients, no SQL and no storage, under `perf`. The 32-core machine was busy with builds throughout (load
average 25 to 100), so rates varied twofold between runs and are left out. Processor time for each
transaction varied by about 15%. Each figure is one 8 s run with 10 million accounts unless it says
otherwise.

**First profile.** 26.2 µs a transaction, 7.6 of them in the applier. Searching pages was 23% of all
time, and the descent around it, with its latches, 18%; the lock table was 7%. One applier at 7.6 µs
would stop at 130,000 a second.

| Change (902ee8f) | Seen |
|---|---|
| Tops of trees are read from copies without a latch; a lock shares its shard's cache line; searches ask for eight cells at once | The descent's share stayed near 18%, the lock table's fell to 4%. 24.2 µs in all. |
| The applier asks for all of a batch's leaves first, then plans | No gain (8.0 µs): the profile showed it missing on the same lines again. |
| The applier asks a few rows ahead, and applies records in strides of 16 | 6.3 µs. Kept. |

**Wrong guesses.**
- That pages aligned to 8 KB crowd their headers into a few cache sets. With glibc's allocator, which
  staggers them, the search's share was the same (21% against 20%).
- That a wider search would save a wait. 8, 17 and 23 cells a round gave 19.8, 19.2 and 19.4 µs, and
  then 20.6, 20.6 and 20.9.

**Lanes** (7e62d2a). A round of 640 rows or more is shared by tree among three threads. With 4 million
accounts, three runs each, the appliers' time rose from 4.3–5.0 µs to 5.3–5.9 µs, spread over three
threads. The rate was 91, 74 and 137 thousand without and 92, 114 and 139 thousand with, which on that
machine shows nothing. Lanes stay because one thread at 5 µs, plus the log's encoding, leaves no margin
at 150,000 a second. A quiet machine should settle it: set `HELPERS` to zero. A load on a single tree
gains nothing from them.

**What is left.** Seven descents are about 10 µs, nearly all of it cache misses that depend on one another.
