# Pages of 4, 8 or 16 KB

**Decision.** Pages are 8 KB. Of the costs that we measured only that of a miss differs between the sizes, and 4 KB
would refuse keys that PostgreSQL takes.

**Problem.** The log carries changes and not pages, so a page's size should matter little while it is
cached. It decides what a miss costs, how much a split logs, and the longest key.

**Built** as e8c1a6f (4 KB) and e776552 (16 KB). Those changes were measured on e17cc3b, in `quick` builds,
with 10 million riders and two replicas. One 8 s run each, on a machine a third to a half busy with
other work, so differences under about 10% mean nothing.

| | 4 KB | 8 KB | 16 KB |
|---|---|---|---|
| *Cached, 30,000 payments and 14,000 look-ups a second* | | | |
| Writer, µs a payment | 126 | 129 | 128 |
| Its applier alone | 11.4 | 11.3 | 11.6 |
| One replica following, µs a payment | 3.9 | 3.7 | 4.1 |
| A look-up, µs | 71 | 69 | 71 |
| Bytes of records a payment | 137 | 135 | 136 |
| Loading, s | 9.7 | 8.8 | 9.0 |
| *A cache of 85 MB, flat out with 600 clients* | | | |
| Payments a second | 40,700 | 44,200 | 42,800 |
| Misses a payment | 1.04 | 1.04 | 1.04 |
| Storage's readers, µs a miss | 46 | 56 | 77 |
| The writer's network threads, µs a miss | 41 | 43 | 49 |
| *The longest key, bytes* | 1,300 | 2,700 | 2,700 or more |

**Choice: 8 KB.** Only the cost of a miss differs. 16 KB makes it a third dearer in storage, for no gain
that showed. 4 KB makes it a fifth cheaper, which did not reach the rate; and it would refuse keys that
PostgreSQL takes, and double the index of images that storage nodes keep in memory.

**Wrong guess:** that a miss would cost in proportion to the page. Most of it is messages, wake-ups, and a
block of every layer, whatever the page's size.

**Not measured:** a volume larger than the storage nodes' memory, long scans, and wide rows.
