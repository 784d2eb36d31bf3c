# Taking over with a warm cache

**Decision.** A replica counts the changes to each page, and fetches and keeps those that change often, even when
its cache is full. A node that has room, and misses a dozen inner pages of one tree, fetches the rest side by side
(5951125).

**Problem.** After a switchover on a ledger of 23 GB, 60,000 payments a second took 13 s to get back to their usual
tail. A replica fetched the pages that the writer was changing only while it had free room, and on an aged ledger its
own readers fill that room within seconds. Blind writes make this matter more: a payment then needs no leaf of
`entries`, but it does need the leaves' parents, which a replica's readers may never ask for.

## Options

| Option | Verdict |
|---|---|
| The writer sends replicas a list of its cached pages | It would also cover pages that are only read. It needs a new message and a walk of the writer's cache. Not built. |
| Each replica holds every inner page | Most inner pages of a table that only grows at its end are never used, and would displace pages that are. Not built. |
| **Count changes in the feed** | Needs nothing new on the wire. Parents change with their leaves' summaries, so they show up by themselves. |

Each counter has a tag, and a change to another page lowers it, as in the Misra-Gries summary. So a cold page that
shares a counter with a hot one is not taken for hot. The counters are halved as changes pass, not as time does. That
bounds the number of hot pages by the cache's size at any rate of changes. A replica whose data all fits counts nothing.

## Measurements
One run each of a release build on a quiet 32-core machine: 40,000 riders with 600 rides, caches of 30 MB, direct
reads, two replicas, 60,000 payments and 20,000 look-ups a second. That is a fifth of the benchmark's size.

| Fault | Usual p99, ms | p99 in each second from the fault on, ms | Back to twice the usual |
|---|---|---|---|
| Switchover | 7.7 | 561, 266, 7, 8 | after 2 s |
| The writer is killed | 9.5 | 9, 1311, 958, 268, 10 | after 4 s |

    scripts/benchmark.py --rides 600 --riders 40000 --cache-mb 30 --storage-nodes 6 --seconds 15 --warmup 6 \
        --up "--direct-reads --storage-cache-mb 64" switchover kill

The target is 3 s, so the second row misses it. The cache does not seem to be the cause. In a smaller switchover on a busy
machine, the new writer missed 0.09 times a payment in its first full quarter of a second, against 0.07 to 0.13 for the old
one just before. What remains is presumably the time without a writer, a thousand clients logging in again, and the
payments that became due meanwhile. Those three were not timed apart.

**Not measured.** The same runs without this change, and the gain from fetching inner pages side by side, which only a
test shows to work.

## After a cold start of every node
When storage restarts as well, its indexes are cold too, since a start reads no layer. On the ledger of 40,000 riders, the writer read
1,113 pages in the first half second of a load of 12,000 payments a second, and then fewer than 20 in each quarter. Storage made 7,168 disk
reads in that half second, for those pages and a replica's. A segment's first read fetched each layer's directory and index page in turn.
It now fetches them side by side.

The p99 of the first two seconds was 37 and 130 ms before that change, and 30 and 83 ms after it, in alternating runs on a busy machine.
That is too few and too noisy to prove a gain, and the full size was not measured. Reading all indexes in the background after a start
was not built: five of a group's six copies would hold indexes that nobody uses.

## A replica that has just started
At 1,600 pages a second the inner pages of 4 TB would take 14 minutes, and `status --wait` passed at once, so a rolling restart handed over to a cold node.

A new cache now keeps 256 reads under way for as long as it has room and the usual pace falls short. Leaves that the log changes start the fetch of their tree's inner pages, which go first.
It is *warm* once the usual pace has sufficed for a second. Until then `status --wait` waits, a hand-over prefers another replica, and it gives the others 0.2 s to claim.

| Rejected | Why |
|---|---|
| Fetch at full speed always | Fifteen replicas would all answer one scattered update at once. |
| Call the cluster degraded, or fail `/replica` | A cold replica answers rightly, and every restart would look like a fault. |

**Limits.** A replica does not learn of trees that the writer only reads, so one that starts beside an idle writer calls itself warm. The gain was not measured on a large ledger.
