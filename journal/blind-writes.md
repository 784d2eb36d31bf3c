# Logging a row without reading its leaf

**Decision.** A leaf's cell in its parent holds a summary of the leaf, and a row that the summary vouches for
is logged by key while the leaf stays on disk (0c6f504, rule R14). The summary proves that a key is new by the
highest value of its later columns, and by fingerprints of the last few keys for those that come late.

## The problem
In an old ledger each rider's entries fill pages of their own, so every payment inserts into one or two leaves
that nobody has cached. Outside tests of 68709a9, with 10 GB of pages and caches of 150 MB, measured 1.2 to
1.5 misses a payment. The rate fell to 20,000 a second, and to between 445 and 3,600 once storage had to read
its disks. The writer read those pages only to learn three things: the slot, that the row fits, and that the
key is new.

A record that names the key removes the first need. The rest of this entry is about the other two.

## Where to keep the proofs
| Option | For | Against |
|---|---|---|
| In the writer's memory, noted when a leaf is evicted | No change of format, and no extra log | A failover loses it. At 4 TB a rider pays once in eleven minutes, so a new writer would miss on nearly every payment for longer than that. |
| **In the parent page, changed in the leaf's batch** | It is true at every read point, on replicas and after any cut, with no code for any of those. | A second record for each insert, and parents about twice as large. |
| In the parent, but reserved ahead as sequences are | Fewer records | Room can be reserved, but the highest key of the future cannot. |

The second record is paid only where it can help. A leaf gains a summary by a bulk load, or while the volume is
larger than the cache. It loses it if it changes in consecutive batches, and the applier then remembers not to visit
its parent again.

## Proving that a key is new
The first design kept only the highest payment id in the leaf. **That was a wrong guess, caught by reading the
load generators before it was built.** Both `pay.pgbench` and `ledgerline bench` take ids from a counter in each
client, and clients drift apart by seconds. With 20,000 drivers a driver's leaf gets three keys a second, so most
keys would have been below the highest. Real ids from many application servers are disordered in the same way,
if by less.

| Option | Bytes a leaf | Against |
|---|---|---|
| The highest suffix alone | 13 | Fails for every key that comes late. |
| A Bloom filter of all the leaf's keys, at 10 bits each | 540 | It would serve random keys too, but takes 450 MB for this ledger's entries, and the cache has 150. A parent that misses costs as much as the leaf. |
| One filter of the tree's recent keys in memory, and a durable highest suffix for the tree | About 7 MB in all | One row with a huge id ends it for the whole tree. After a failover every client but the fastest misses until it has caught up. |
| **The highest suffix, and a ring of fingerprints of the latest keys** | 13, or 50 and up once written to | More fields. |

Those sizes are arithmetic. The ring has two generations, so that the bound below it can move up without the
leaf being read. It starts at four keys a generation. When a key comes too late for it the leaf is read, and the
ring is rebuilt at twice that key's lateness, up to 128. A key that is far later than the ring is taken for a
random one, and halves it.

The proof holds for any function of the key, so the engine needs no schema. It is told only where a key's first
column ends, and picks for each leaf how many columns to skip. That serves `(tenant, account, payment)`, and
`(account, version)` where each account has a page to itself.

**Random keys get no proof.** A unique index on a UUID costs one read for each insert, and relies on
cheaper misses. A filter for each of its leaves would take 150 MB here, which is the whole cache.

## Making the applier's part small
The blind record is a put and not an insert, and there is a delete to match. So the applier needs only the room,
and never relies on a transaction's finding. That also covers a row that is inserted and updated in one batch, an
update whose leaf was evicted before its commit, and both halves of a change to a non-unique index.

A transaction reads the leaf itself if less than 128 bytes would be left, and the applier then splits it. The
applier, which everyone waits for, reads a leaf only when concurrent writes together overrun those bytes.

## Evidence
The simulator has a workload of an old ledger, which retries old keys and compares each summary with its leaf.
Five planted bugs are each caught within 81 seeds: a blind key left out of the summary, no room taken, a miss
without the records in flight, a proof that is used after later batches, and a cached leaf's summary left as it
was. A test on real processes covers five key types, a cache of 1 MB and a failover.

## The race against cheaper misses
The best rival is to read every leaf, and make that cheap. We built that anyway, since random keys need it:
[one disk read a page](one-read-a-page.md), [bounded and batched requests](scheduling-reads.md), and
[a cache that drops leaves which are used once](cache-admission.md). Commit c4ef4d0 has all of that with blind writes
turned off, and bcf59ae turns them on again. The two took turns on copies of one ledger of 200,000 riders and 600
rides, with caches of 150 MB, flat out with 1,000 clients for 10 s. No cores were stolen, but a build was running
during the later turns.

| | Payments a second | p99, ms | Misses a payment | Writer's CPU, µs | Storage's CPU, µs |
|---|---|---|---|---|---|
| Cheaper misses alone | 40,362; 37,475; 46,274 | 38; 46; 37 | 1.2 to 1.5 | 142 to 174 | 165 to 196 |
| With blind writes | 123,503; 106,745; 107,186 | 17; 20; 20 | 0.004 to 0.021 | 70 to 75 | 37 to 38 |

Cheaper misses alone are over ten times the old rate, and still short of 60,000. These runs were too short to
reach the wave of splits that is described below, which flatters blind writes.

The other rival was a small cached tree of recent inserts, swept into the large one in key order. It was not built. It
needs the same proof that a key is new, every read would have to consult both trees, and each sweep reads every leaf
that it touches.

## What the first measurements showed
All of these are single runs of `scripts/benchmark.py --rides 600` on a quiet machine with 32 cores: 200,000
riders, caches of 150 MB, and layer files dropped from the kernel's cache each second.

| Commit | Offered 60,000 a second | Flat out | Misses a payment |
|---|---|---|---|
| 0aef496: blind writes, and storage's new read path | Fell behind, at 51,481 a second | 68,025 with 600 clients | 0.074 |
| 5f6b171: one tree is shared among the applier's lanes | Held for 180 s, with a p99 of 23.0 ms | 115,173 with 1,500 clients | 0.083 |

**Wrong guess: that with the reads gone, the rate would be a new ledger's.** The writer fell behind with 19
cores idle. The applier gave each tree to one lane, nearly all the new work is in the entries' tree, and that one
thread needed about 17 µs a payment. Lanes now take ranges of keys that end between two parents of leaves, and
the applier does the few changes above those itself (fda3fef).

**Wrong guess: that the remaining misses were late keys.** Counting them by cause showed that over half were
for leaves that nobody then used. A routine prefetches the leaves of all its keys when it is called, and one call
in fifty is a retry that stops at its first statement. Its entries were in the ring, so they had no proof, and
both their leaves were read. An announced insert whose fingerprint is in the ring now prefetches nothing
(ae853d3). On a ledger a fifth of the size, misses then about equalled splits: 10,119 against 9,760 new pages.

**A freshly loaded ledger splits in one wave.** The load leaves every leaf 90% full, so all 200,000 riders' leaves
run out of room between about 80 and 140 s into a run. The p99 of each 10 s was 11 to 15 ms before that, and 19
to 75 ms from then on.

**Wrong guess: that a writer with a large cache may drop summaries.** At first it removed that of every leaf it changed. A run with
a small cache that followed one with everything cached then missed 0.3 to 0.7 times a payment, and kept 8% and 25% of the
rate. A cold leaf now keeps its summary (51b1e22). That has been measured only once, on a ledger that a ten-minute run had
left slow already: 67,347 a second before the cached run and 64,047 after it.

## What this did not solve: ten minutes
Both runs of ten minutes at 60,000 a second fell behind after about 270 s. They were on a Xeon, and the first began on a ledger
that had already taken the race's 4 million payments. This is the second, at 51b1e22:

| Seconds into the run | Misses a payment | Each 10 s's p99, ms |
|---|---|---|
| 0 to 90 | 0.01 to 0.04 | 9 to 29 |
| 90 to 180, the wave of splits | 0.09 to 0.14 | 18 to 1,106 |
| 180 to 210 | 0.24 | 16 to 28 |
| 210 to 240 | 0.60 | 77 to 313 |
| From 240 | 0.71 to 1.0 | 130, rising to 48,000 |

The misses rise before the backlog does, so they are its cause. At 45,000 reads a second the one disk is saturated, and the
journals' fsyncs take 16 to 25 ms at the 99th percentile. The cause was found later: the clients' counters drift apart, and the parents
then outgrow the cache. [Filters of evicted leaves](key-filters.md) has the counts and the cure, which also bounds the rings at 16 keys a generation.
