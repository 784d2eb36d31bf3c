# The writer's loops: why a payment costs twice as much on sixteen as on one

**Decision.** A loop spins for the order and for a lock's shard before it sleeps, pages are searched by the first eight
bytes of their keys, and a busy thread of the load generator works on ticks. A dozen other designs gained nothing that
we could measure, among them those that we had expected most from. **The loops gain 2 to 4 µs, so the targets of 35 µs for
a plain payment and 18 for a pipelined one are missed by about three times.** The writer takes about 96 and 55.

The losing designs and the scripts that raced them are in c5a325bc, behind switches. All figures are from builds with
such switches, and the profiles from one without any of the changes.

## The problem, and the roofline
Release builds on a quiet 32-core EPYC virtual machine, with TLS, six storage nodes, two replicas and 4 million riders.
Each of the first two rows is one run of 3 s, flat out. The third is the range over several runs.

| The loops' µs for a payment | Pipelined | Plain |
|---|---|---|
| One loop | 21 | 49 |
| Four loops | 29 | 52 |
| Up to sixteen | 32 to 42 | 68 to 77 |
| The floor, an estimate: seven rows, and the wire | 5 | 10 |

There are three gaps, of about the same size. Profiles are from another machine of the kind, which was busy with builds.

- **The work itself, 16 µs.** The seven descents have 23% of one hot loop, the kernel 14%, and no other function has 4%.
- **A wire for each payment, 28 µs.** With plain clients the kernel has a third of the loops' samples, half of them in sleeping and in waking the
  client. Much of the rest is the first touch of a connection's memory, twice for each payment. There is no spare packet:
  a connection had sent 125 segments, 119 of them with data.
- **More cores, up to 25 µs.** Two threads that pass a cache line back and forth took **210 to 240 ns** each way for 27 of
  31 pairs of cores, and 50 to 75 for the rest. So some ninety moves would explain the gap. We did not count them. Apart from spinning
  and the kernel, no function grows by even 1 µs from one loop to many: the descents by 0.9, the lock table by 0.8, the overlay by 0.4 and the order by 0.3.

## A race that misled us
The first race (243ba0f9) gave each setting a cluster of its own, one after another. Six changes together seemed to take a plain
payment from 93 µs to 73. But switching five of them off again cost nothing: the first cluster had been slow for another reason.

So the second race drew a setting at random every 40 ms, within one cluster, and summed the loops' CPU time and statements for each.
That has a standard error of about 0.5 µs with plain clients, and 0.3 with pipelining ones.

## What each change gains
Ten million riders; 150,000 a second from 3,000 plain clients, and 240,000 from 500 pipelining ones. The first six changes were
on, except in their own rows. Settings that do nothing gave about 76.4 and 42.0, so the first row was lucky.

| The loops' µs for a call | Plain | Pipelined | Kept |
|---|---|---|---|
| With all six | 75.3 | 41.6 | |
| With none | 80.0 | 45.9 | |
| Without **spinning for the order and the shards** | **78.3** | **45.2** | Yes |
| Without **comparing keys by their first eight bytes** | 76.6 | 42.4 | Yes |
| Without one task on each loop that wakes its connections for a durable batch | 76.9 | 42.0 | No |
| Without prefetching the state of the next three connections in the loop's queue | 76.6 | 42.1 | No |
| Without waking the applier only after the row locks are freed | 76.8 | 42.0 | No |
| Without prefetching the overlay's buckets before the order is locked | 76.6 | 41.6 | No |
| Calls in groups: a loop reads all its sockets, and then runs their calls one after another | 76.1 | 42.8 | No |
| A stack of freed blocks for each thread, in front of the allocator | 74.9 | 41.8 | No |
| Guessing a key's slot from its parent's separators | 76.8 | 41.4 | No |
| Comparing a round's eight keys without branches | 75.4 | 42.1 | No |
| Prefetching locks and buckets before the descents, and not after | 76.8 | 42.1 | No |
| Reading a row's newest write once before locking it, to hold the lock for less | 77.3 | 42.0 | No |
| At most 8 of a row's waiters awake, in place of 128 | 76.1 | 42.2 | No |
| An eighth of the spin for a row | 76.1 | 42.3 | No |

**Spinning.** `parking_lot` yields the core after a few pauses, which is less than one move of a cache line here. The thread that
yielded held the fee account, so the others spun for that, and then queued. Spinning for rows fell from 2.4 µs a call to 1.0, and the calls
that queued from 1.4% to 0.3%. On a machine with a load average of 100 they fell from 2.8% to 1.0%.

**Key heads** are within the noise of any one race. They stay because they won all six comparisons with turns of 40 ms, by 0.5 to 1.5 µs,
which is thin evidence. The stack of freed blocks may gain 1.5 µs with plain clients, which is too little for an allocator's worth of `unsafe`.

Prepared statements that follow their connection to its new loop, so that loops share no reference count, were only in the first race.
The runs with and without them, one after the other, gave 71.4 and 71.4 µs plain, and 35.2 and 35.2 pipelined.

## Fewer loops, naps, and the other targets
Settings took two turns of 3 s each, or three of 1 s in the last column. Cells are the loops' µs for a payment, and the median second's p99 in ms.

| | 60,000 plain | 150,000 pipelined | 60,000 plain, 100,000 look-ups on two replicas, eight busy cores | Separate statements, commutative, 1 ms away |
|---|---|---|---|---|
| None of the six | 78; 6.1 | 49; 7.1 | 85; 9.8 | 244, at 60,000 a second |
| All six | 76; 5.9 | 46; 11.0 | 78; 8.2 | 240, at 63,000 a second |
| And loops kept 75% busy, not 50% | 73; 5.6 | 43; 8.7 | 74; 8.9 | |
| All six, and naps of 0.5 ms on any machine | 76; 6.2 | 49; 10.2 | | |
| Both | 69; 7.0 | 44; 13.6 | | |

Busier loops save 3 µs, and nothing at the peak, where all are in use. Reads and clients that wait for each reply would queue for longer, which we did not time, so they were not kept.
Eight busy cores are within their target of 20 ms here, with or without the changes, but [the run that missed it](cpu-second-look.md) had fifteen replicas.
Separate statements miss their 80,000: the loops take 15 cores for 63,000.

Keeping four loops on four neighbouring cores gave 20.7 µs against 22.6, and 41.9 against 44.7 with plain clients, with standard errors of 1.
That was on the busy machine, and by the end the host had moved those cores apart. A guest is not told of that, so this was not pursued.

## The load generator
A busy thread found another request due after each that it had sent. So it never rested, and a pipelining client sent one or two calls at a time.
With 10,000 calls a second or more, a thread now sends and reads once in 0.2 ms. Waits still count from when each request was due.
**This is no gain of the database's,** so compare two commits with one generator. Each cell is one run of 3 s.

| Before; after | The generator, µs | The writer, µs | p99, ms |
|---|---|---|---|
| 240,000 a second, pipelined | 15.7; 9.7 | 63; 54 | 21.4; 14.1 |
| 60,000 a second, plain | 38; 35 | 105; 101 | 6.0; 6.8 |

All of the second race used the new generator.

## Wrong guesses
- That waking each connection from the thread that counts acknowledgments is costly. That thread took 4.7 µs a payment, and 4.4 to 4.6 without it.
- That calls would be cheaper in groups, with no system call between them. On the busy machine, where a loop's queue was long, groups cost
  7 µs *more*, probably because a connection had gone cold again between its read and its call.
- That spinning for the fee account is the largest cost. It has a fifth of the loops' samples when builds take their cores, and 3 to 5% on a quiet machine.

## Not built
- **Executors on threads of their own.** A plain call costs 52 µs on four saturated loops and a pipelined one 29, so sockets and executors together would start from
  there, and add a hand-over. At the peak the executors would be as many as the loops are now.
- **Ordering a group under one acquisition.** The order had under 1 µs of a payment, and each call would keep the fee account until its group ended.
- **Sending each call to the core that owns its rows,** which is what would stop the lines from moving. A payment's three accounts are unrelated, so no core owns them all.
