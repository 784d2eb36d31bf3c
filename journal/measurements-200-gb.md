# A ledger of 200 GB on separate machines

**Question.** One machine holds an aged ledger of 5 GB, and its fifteen replicas take cores from the writer. So it cannot say whether, with a machine for each node and 200 GB of pages:

1. plain clients' 60,000 payments a second keep a p99 of 20 ms for 30 minutes, beside 100,000 look-ups a second at 10 ms on 15 replicas;
2. layers and storage's memory, which were [still rising after 14 minutes](fourteen-minutes.md), level off;
3. the p99 stays within 1.5 times through the loss of a zone.

The machines have 32 GiB of disk each, so none can hold this ledger's archive, and the run has none.

## What is known
**The run's records were lost, and the one reading that we have misses the target.** The machines were taken back before we had copied the clients' files, as happened [at 100 GB](measurements-100-gb.md). Copy them at every look.

The build was that of 70efdf88, on 49 virtual machines: an 8-core writer, 15 replicas with 3 or 8 cores, 24 storage machines with two, and 400 groups. Caches had 3,200 MB, and a round trip took 2 ms or more.

| | |
|---|---|
| `bench --riders 4000000 --rides 600 --loaders 4` | 9.6 billion rows in 1,825 s, or 5.3 million a second. Four replicas were refusing reads at our one look. |
| Offered | 60,000 payments a second from 3,000 plain clients, and 100,000 look-ups a second |
| `status` in the fourteenth minute | Healthy, with 143 GB in a zone. 58,106 commits a second, durable after 27.1 ms (p50) and **49.5 ms (p99)** |

That is the writer's own measure, so clients waited longer, and may have been behind. Nothing is known of the look-ups or of storage's memory. No zone was cut off.
