# A writer whose cache is a quarter of the data

**Problem.** 41,000 payments a second on a quiet machine at 1aa0f06, with storage at 166 µs a payment.
The figures below are single runs on a busy machine (load 45 to 90), with 4 million riders, a cache of
32 MB and 600 clients.

**The bottleneck was a queue, not CPU.** One run had a median of 11 ms and a p99 of 450 ms, and sank to
13,500 a second while the writer used 3.5 cores. The cause was found by reading, and is confirmed only
by the cure. A transaction that has lasted while a quarter of the cache was replaced reads its evicted
leaves back before it commits, to spare the applier. It did so holding the fee account's lock. The queue
for that row then moved at one read a commit, which kept everyone in it for long enough to lose their
leaves too. Now a small commit that has waiters only asks for the leaves, and the applier waits for all
of a round's together (db62082). The next run made 48,000 a second with a p99 of 47 ms; the one after,
under heavier outside load, 11,500 with 132 ms.

**Cheaper misses.** Neither was measured by itself.

- A read cost a system call and a wake-up at each of its four ends. Requests now gather in their link,
  a storage thread answers up to seven in one call, and another is woken only for every eighth that
  waits (f1e6b04). With no queue nothing waits.
- A loaded page stays one record of some 270 cells until it has enough changes to be folded, and
  replaying that was the largest part of the readers' profile. Cells with the lengths of the one
  before are now copied from it (b1d1886).

**What is left.** A read is about 50 µs in storage and 30 µs on the writer's network threads. In storage
it is spread over gathering a page's records from the tail, opening a block of every layer, and
applying them; with a dozen layers and cold processor caches it was 130 to 200 µs. A cache of rebuilt
pages would not help: the reads are the ones that a far larger cache has just missed.

**The target is missed.** At 9172a4f (`quick` build, 20 million riders, 2 replicas, 2,000 clients, 8 s,
about a quarter of the machine busy with other work) the cached rate was 219,600 a second. With a cache
of 180 MB it was 62,600, or 28%, and it fell to 37,000 over the next minute as the data outgrew the
cache further (1.6 misses a payment, then 2.1) and layers piled up (79 µs a read in storage, then 119).
Storage's readers took 8 to 10 cores. Eight reader threads in place of four gave 44,900 and 38,200, on
either side of that 37,000, and were not kept. The next thing to try is folding a page that is being
read sooner than one that is not, so that a read opens one block and not a dozen.
