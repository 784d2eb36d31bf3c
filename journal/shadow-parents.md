# A spilled commit links parents, and gives way on a busy writer

**Decision.** A [spilled commit](spilling-transactions.md) makes new parents for its leaves as well, and the batch that
links them has no record for any leaf. While a large commit logs its pages on a busy writer, it keeps one step in
flight, and rests after it for as long as it took.

## The link
Every commit waits for the batch that links a spilled one. For an insert of 1 GB between existing keys that batch had
429,000 records, and took 150 to 230 ms. Each new leaf got an empty record, so that its LSN would cover the commit, and
each old one was emptied, so that no hint would lead into it. The applier also rewrote all their parents.

The options were weighed by argument, and only the last was built.

| Option | Against |
|---|---|
| Link a range of leaves at a time | Replicas and recovery would see part of a transaction. |
| Send the leaves' records in steps after the link | The gate would have to stay closed meanwhile, so the table's own writers would wait longer than before. |
| **Send none, and have the writer note each tree's last link** | A leaf that is older than that link costs the applier one descent. An old REPEATABLE READ transaction, whose conflicts are forgotten, now fails on any row of the tree. |

Only the writer uses a leaf's LSN as a commit's, and only it follows hints, so the note needs no place in the log.
The old leaves are erased afterwards in steps, as a dropped tree's are.

One client inserted 350,000 rows of 1,500 bytes between as many others, with a cache of 128 MB and six storage nodes,
while another updated a row of a second table every 10 ms. These are one run each of `quick` builds, at a load of about 95 on 32 cores.

| | The applier's planning of the link | Log at the link | The other client's longest wait around it |
|---|---|---|---|
| Before | 51 ms | 2,753 KB | 148 ms |
| After | 10 ms | Under 100 KB | 28 ms |

The second run had a wait of 196 ms at another time, and took 49 s where the first took 24. Test suites were started
beside it, so neither figure says much.

**What we nearly missed.** A blind write's hint names its leaf's parent, and trusts any page that looks like one. A commit
that failed after logging its parents would have left such pages outside the tree. Those hints are now ignored for a
tree while a commit's parents are unlinked, which after such a failure is for the rest of the term.

## The steps
The link turned out to be the smaller harm. On a quiet machine, at `43b1169`, with 60,000 payments a second and a cache
of 256 MB, the payments fell behind beside that insert, to a p99 of 17 s, though no stall was over 168 ms. Beside an
update of four million rows their p99 rose from 8.5 to 261 ms.

At a fifth of the size and a tenth of the rate, on a busy machine, the harm came while the commit logged its pages. The
mean time to ship a batch rose from about 2.3 ms to between 4 and 9, and planning only from 0.15 to 0.4. With three steps
in flight, nearly every batch carries 192 KB or more to six copies.

| Option | Against |
|---|---|
| A fixed rate | It would be too slow on one cluster and too fast on the next. |
| Adapt to the commits' usual wait, as repair does | It must learn what is usual, and we had no quiet machine on which to tune it. |
| **One step at a time, and a rest as long as the step took** | By arithmetic, a large commit on a busy writer logs at as little as a sixth of its former pace. |

The writer counted as busy at 4,000 commits a second, until [a count replaced that](neighbours.md#the-count). The last pass, for which others wait at the gate, never rests.

In one more run at a fifth of the size, the machine was calm before the insert and again for six seconds of its commit.
Shipping then took 0.3 ms and 0.7 ms. In between the machine was busy, and over the whole insert the p99 rose from 18 to
184 ms, with a stall of 205 ms. The insert took 42 s, where it had taken 31 on a busier machine.

## What is not solved
- **Nothing yet shows that the p99 stays within twice its usual value.** [Later runs](neighbours.md) were disturbed by their host.
- The statement's own reads are not paced. They now keep to [a ring](neighbours.md#the-ring) in the cache.
- A commit that fits in memory is [staged](staging-leaves.md), and its link still has a record for each leaf. The insert
  of 204 MB above was such a one.
