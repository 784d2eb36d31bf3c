# Hundreds of storage machines

**Question.** [Narrow stripes](narrow-stripes.md) make a batch reach 24 nodes whatever the fleet's size. On one machine, hundreds of nodes share 32 cores, one disk and a
network without delay, and the simulator charges nothing for connections or for etcd. So neither can say whether, on separate machines:

1. 60,000 payments a second have the same p99 on hundreds of storage machines as on 24, and whether that is within 25 ms;
2. commits resume within 3 s, with none lost, when the writer, its zone and a busy node of another zone go at once;
3. six copies come back without starving commits.

We ask on 300 machines first, and on about 1,000 only if those show no fault that we could mend first.

## On 300
**The p99 is missed by three to four times, as it was on 24 of the same machines. Commits resumed after 3.4 s, and none was lost.** This is one cluster, held for twelve minutes, with the first build of narrow stripes.

Storage machines had one core, three database machines had 8, three etcd members 2, and two paying machines 4. All were virtual, on hosts with other tenants, and processors differ between hosts.
Traffic goes through a tunnel, which with the machine's own agent took 1.2 of the writer's cores. A round trip takes 2 ms or more. There was TLS, a million riders, no look-ups and no archive.
Each paying machine offered half of the load, and each cell gives the worse one's figure. Every comparison of acknowledged payments with the ledger agreed.

| Storage machines | Writer | Offered a second | Clients | p50; p99, ms | Of the writer's 8 cores, withheld |
|---|---|---|---|---|---|
| 24, one wide stripe | Third | 60,000 | 250 pipelining, 15 s | 33; 95 | Not recorded |
| | | | 2,000 plain, 12 s | 28; 62 | Not recorded |
| 300 | Third | 60,000 | Pipelining | Fell behind, at 52,000 | 2.2 |
| | | | Plain | Fell behind, at 42,000 | 0.9 to 2.6 |
| 300 | First | 60,000 | Pipelining | 45; 102 | 1.0 |
| | | | Plain | Fell behind, at 51,000 | 0.5 |
| 199, on four copies and two standbys | Third | 60,000 | Pipelining, 20 s | Each second's p99 was 29 to 96 | 0.1 to 0.3 |
| 299 | Third | 20,000 | Pipelining, 10 s | 16; 31 | Not recorded |

The hosts vary too much for these runs to show whether 300 machines cost more than 24. Plain clients kept up only on 24. The quorum took about 9 ms on 24, and 7 to 11 on 300 with the first writer.

**The writer, its zone's 100 storage nodes and a busy node were killed** at 60,000 a second. A successor claimed after 0.12 s, waited 1.0 s to call the nodes away, and opened at 3.0 s, once eight segments had been copied.
Clients saw 3.4 s, and had worked off their backlog 13 s later. That second of waiting is the part to shorten, since those nodes' ports were already refusing.

**The zone came back with empty disks.** Every group had six copies 29 s later. The rate held for as long as the load ran, which was 23 of those seconds. Three of them had a p99 of 120 to 338 ms, as the standbys were given up, and the rest 49 to 93.

**One thing to follow up:** the writer's four event loops were running on at least eleven threads, so the watchdog was taking loops from threads that had only lost their cores.
