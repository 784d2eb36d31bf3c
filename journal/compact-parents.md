# Holding the leaves' parents compact

**Decision.** The cache holds an inner page without its free and dead space, and searches and changes it in that form. When inner pages do not fit, they lose their credit faster,
instead of the clock turning faster. A replica applies records to them at once, and keeps new ones even when it is full.

**Problem.** With random keys a payment reads four parents, and no parent is colder than another. Each took 8 kB although it was 65% full, so the cache needed 63 bytes for each leaf.
With less it packed and unpacked three or four parents a payment, and its clock made 39 sweeps a payment, of which 96% freed nothing
([W10400](bugs/W10400-random-keys-slow-down-as-the-ledger-outgrows-its-cache.md)).

**The floor.** A parent must tell a leaf from its neighbour (about 2 bytes of a random key), name it (4) and give its room (2). That is 8 bytes, or about 10 with some way to search them.
If a share *m* of the parents does not fit, no policy does better than 4*m* reads a payment.

## Options
| Form | Bytes for a leaf | Verdict |
|---|---|---|
| Whole pages, some of them packed | 47, with the old cells | The cliff. Most of what packing saved was the free space. |
| The same, but packed by copying around the free space | The same | An earlier trial: 36 µs a payment for swaps in place of 142, but it overdrew the cache. |
| **The same slotted page, in a shorter buffer** | **17.3, with the new cells** | One `search` and one `apply` serve both forms, and no caller changed. |
| Cells in key order, each key as its difference from the last | About 11, by arithmetic | Not built. A key could no longer be borrowed from its page, which a dozen callers do. Every insert would encode the page again, and splits would lose the cells' ages. It would move the point of the first miss by a factor of 1.5. |

A compact page's sizes are the allocator's, four to a doubling. That wastes 9%, which serves as room for the next cells.

**One kind of parent is still packed:** one whose keys' common prefix takes half of it, as URLs' may. Such a page packs to a fraction of its compact size,
so to drop it would have made those schemas worse, and a test protects them.

## The clock
An inner page has credit for 255 passes, so that leaves which are read once cannot push it out. A look costs it a toll, which doubles after a pass that dropped less than a
thirty-second of the cache in leaves, and halves after any other. At the highest toll parents last as long as hot leaves, and those that are used most stay.

| 2 MB of cache, 3,000 payments a second | Sweeps a payment | Reads a payment | p50, ms |
|---|---|---|---|
| Compact parents, without the toll | 29.9 | 3.23 | 48 |
| With it | 0.30 | 1.67 | 7 |

No toll frees a pinned page, and in a small cache one round can pin nearly all the parents. The first version then made 3.7 passes a payment. So the other pages now keep
an eighth of the cache beyond what a round pins, until it ends. That was not timed by itself.

## Measurements
The ledgers had 10,000 riders with 600 rides, and were aged by 1.5 million random payments. They were in memory, with six storage nodes and a replica. Everything ran on four cores of a busy machine,
for 7 s from a fresh copy. So go by the counts, and by CPU among neighbouring rows. Every run found all its acknowledged payments.

**This change by itself,** in its first version, on a ledger with the old cells. Eight clients each kept eight payments under way.

| Cache | Build | Payments a second | The writer's µs | Storage's µs | Unpacks | Parents read | Mean cached, MB |
|---|---|---|---|---|---|---|---|
| 6 MB | Before | 5,899 | 343 | 171 | 3.90 | 0 | 5.4 |
| | Compact | 11,718 | 107 | 139 | 0 | 0.09 | 5.3 |
| 4 MB | Before | 2,796 | 507 | 303 | 3.96 | 0.92 | 4.1 |
| | Compact | 5,856 | 197 | 343 | 0 | 1.09 | 3.5 |

So it reads a few more parents than packing did. On a new ledger, pipelined, the two builds took turns: 61,661 and 66,886 a second before, at 33 and 34 µs, and 67,986 and 73,269 after, at 34 and 31.

**With the shorter cells too,** on a ledger of 1.15 GB that they had written. 600 plain clients offered 6,000 a second, so batches were small and all costs high.

| Cache | Share of the ledger | Parents read | Sweeps | p50; p99, ms | The writer's µs | Storage's µs |
|---|---|---|---|---|---|---|
| 10 MB | 1/110 | 0 | 0.007 | 4.5; 14 | 247 | 268 |
| 4 MB | 1/274 | 0 | 0.02 | 4.3; 17 | 251 | 268 |
| 3 MB | 1/366 | 0.44 | 0.19 | 7.3; 21 | 239 | 295 |
| 2 MB | 1/549 | 2.06 | 3.2 | 85; 161 | 212 | 344 |

The last run filled its cores, and its batches were 25 times as large, which hides its cost. With batches of one size, from the eight pipelined clients:

| Cache | Payments a second | Parents read | The writer's µs | Storage's µs | Mean cached, MB |
|---|---|---|---|---|---|
| 9 MB | 13,345 | 0 | 105 | 116 | 7.7 |
| 2 MB | 5,115; 4,899 | 1.80 | 202; 227 | 388; 401 | 1.7 |

**Other keys,** on ledgers that the old build had aged, from the eight pipelined clients. The new build had the shorter cells and temporary counters too, and the machine's load was two to three times its cores.

| Keys; cache | The writer's µs, before | After | Unpacks, before; after | Parents read, before; after |
|---|---|---|---|---|
| Eight ranges; 12 MB | 107 | 99 | 0.005; 0.004 | 0; 0 |
| Eight ranges; 5 MB | 137 | 116 | 1.29; 0.01 | 0.01; 0.12 |
| Rising; 12 MB | 61; 68 | 83; 81; 84 | 0.06; 0.003 | 0; 0 |
| Rising; 4 MB | 87; 76 | 99; 74 | 0.21; 0.07 | 0; 0.01 |

The rising keys' gap at 12 MB is not explained. Storage's CPU rose with it, the counts were the same, and a profile put about 5 µs in the cache and the pages, so it may be the machine's load.

**The census.** The writer had 140,463 leaves under 417 parents. Their cells took 15.8 bytes each, and their frames 17.3. The table of prepaid room adds 2.
So 4 TB of leaves need 9.4 GB by arithmetic. Larger trees have separators a byte or two longer, and other leaves keep a twelfth of the cache. The manual asks for the share that was seen to cost nothing.

## Claims: keeping a parent until its commit is applied
A blind write needs its parent at the look-up and again in the applier. Under a backlog the parent was evicted in between. The second read was 0.002 a payment with a few payments under way, 0.4 with 64, and 1.06 with 600,
and every commit waited for it. A hold for some passes of the clock cannot span that gap, since the clock turns faster as the backlog grows. A hold with a deadline would end at the first of several commits that share the parent.

So while inner pages are being missed, a group counts a *claim* on each of its keys' parents until it ends, and a commit until its round ends. The clock passes over those pages. All claims together may take the cache's size.

The ledger was made as above, by the code of the day. Each run had four cores, a fresh copy, and 4 or 5 s after a warm-up. The machine's load was one to three times its cores, and builds shared some runs' cores, so go by the counts.
Each pair of figures is without claims and then with them, from single runs. Every run found all its acknowledged payments.

| Cache | Clients; offered | Parents read | Mean cached, MB | The writer's µs | Storage's µs | p50, ms |
|---|---|---|---|---|---|---|
| 9 MB | 600; flat out | 0; 0 | 7.7; 7.8 | 104; 109 | 113; 101 | 53; 68 |
| 3 MB | 2,500; 9,000 | 0.35; 0.25 | 3.1; 2.6 | 119; 159 | 113; 158 | 61; 8 |
| 2 MB | 600; 4,000 | 1.97; 1.10 | 1.9; 2.0 | 237; 242 | 343; 294 | 47; 28 |
| 2 MB | 100; flat out | 1.90; 1.16 | 1.8; 2.0 | 294; 262 | 449; 309 | 42; 33 |
| 2 MB | 600; flat out | 1.48; 0.45 | 2.0; 2.8 | 195; 137 | 264; 140 | 100; 70 |
| 2 MB | 2,500; 9,000 | 0.88; 0.32 | 2.6; 2.8 | 148; 134 | 179; 119 | 485; 291 |
| 1 MB | 600; flat out | 3.18; 1.60 | 1.7; 2.0 | 290; 218 | 458; 293 | 165; 117 |
| 1 MB | 2,500; 9,000 | 1.34; 0.78 | 1.8; 2.3 | 181; 144 | 218; 162 | 3,031; 635 |

With 3 MB the build with claims had no backlog, so its batches were 25 payments against 434, and each payment cost more. With 600 clients flat out, 2 MB cost the writer 1.3 times what 9 MB did, where it had cost 1.9 times.

**Under a deep backlog, the gain is mostly bought with memory.** Without claims, 3 MB and 600 clients flat out held 2.7 MB and read 0.36 parents, which is no worse than claims did with 2.8. There the calls under way want nearly every parent,
so claims only let the cache swell for as long as that lasts. The rows that stay within their bound show the gain without that. In a cache of gigabytes, the parents of all calls under way are a small share.

| A first version, with 2 MB and 600 clients flat out | Parents read | Mean cached, MB | The writer's µs |
|---|---|---|---|
| No claims | 1.57 | 2.1 | 189 |
| Claims up to half of the cache | 1.44 | 2.1 | 210 |
| Up to its size | 0.73 | 2.4 | 156 |
| Up to twice that | 0.19 | 2.8 | 98 |

The last was not chosen, since it is a larger cache by another name. The first version was worse than no claims with 1 MB, at 431 µs against 267. It took the greater of the pinned and the claimed bytes as what no sweep could free, and left
out the table of prepaid room. We took that for a clock that turned in vain, without a profile. Adding all three cured it, and raised the 2.4 MB to 2.8.

The test is `a_parent_is_read_once_however_long_its_group_and_then_its_commit_wait`. With claims bounded at zero, the applier reads all 40 of its parents again, and it fails. No test covers the bound on claims.

## Wrong guesses
- **That only inner pages need pay the toll.** Packed leaves that nobody wanted then outlasted parents which would have fitted. A test found that once the cells had changed.
- **That the applier's use of a parent should give it no credit,** so that those stay which commits have yet to reach. Reads fell from 1.84 to 1.75 a payment with 2 MB, and rose from 0.65 to 0.68 with 3 MB. It was left out.
- **That a missed parent is often read again as of the snapshot.** That was at most 0.002 reads a payment with the final pace. The second read is the applier's.
- **That installing pages holds up the threads that deliver probes' answers.** It takes 10 µs for each miss, with making room. While the parents fit that is 0.3 µs a payment, so it stays there.

## What stands in the way
- **A 512th of the ledger is 16 bytes a leaf, and about half of the parents fit in that.** In the small runs the writer's CPU doubled, and storage's rose 3.4 times.
  A parent's read took some 30 µs of the writer and over 100 of storage, where a fifth went to applying the page's records and much of the rest to threads' hand-offs and sockets. Only the denser form would avoid those reads.
- **At full size, a cache of about a 780th collapsed.** One run had 9 MB for 7 GB, and 2,500 clients who offered 60,000 a second. It made 8,000, at 653 µs of the writer and 1,283 of storage.
  A payment read 5.6 parents, each in a message of its own, and the calls had stopped running in groups. That was before packed pages paid the toll, and before later changes to grouping. With 36 MB a later build held the rate, and missed no parent.
- **Nothing bounds the calls under way by the memory that their parents take.** Claims stop at the cache's size, and the applier reads the other parents again and pins them beyond that.
  So with 600 clients a cache of 1 MB held 2.0, and one of 2 MB held 2.8. To hold calls back would keep the bound, but would make the groups smaller, and fewer keys would share each read. It was not built.
- **Claims were not run at full size,** so we do not know whether that collapse is gone. We could not reproduce it in the small runs: even without claims, the calls now stayed in their groups, and a payment read at most 3.2 parents.
- **A transaction outside a group claims its parents only once it is ordered.** It may still read one twice, at its insert and just before its commit.
- **Each page read is still a message of its own,** though those of one round share a system call. To join them needs a new message, and was not tried.
- **The seconds after a restart are as slow as before.** The cache is not full then, so nothing is evicted or claimed. That was not measured again.
- **Holes in the heap were not measured.** Frames now have several sizes, and the cache is charged for the frames alone.
